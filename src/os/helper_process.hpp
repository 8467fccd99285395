// A process of pset's own that serves one world for the launcher, and talks to it on a socket.
#pragma once

#include <csignal>
#include <memory>

#include "os/framed_socket.hpp"
#include "os/spawn.hpp"

namespace pset::launch {

class Helper {
 public:
  // The socket is its standard input. It has every signal blocked, since what a scheduler sends to
  // all processes of a job is meant for the ranks.
  [[nodiscard]] static Result<std::unique_ptr<Helper>> start(Command command);
  Helper(const Helper&) = delete;
  Helper& operator=(const Helper&) = delete;
  // Kills it, unless it was to outlive us. Our owner reaps it, like any child.
  ~Helper();

  [[nodiscard]] pid_t pid() const { return pid_; }
  [[nodiscard]] Connection& connection() { return connection_; }
  // Lets it go on if somebody has stopped it. False if it has exited and been reaped.
  bool wake() const { return signal(SIGCONT); }  // NOLINT(modernize-use-nodiscard)

 private:
  Helper() = default;
  bool signal(int number) const;  // NOLINT(modernize-use-nodiscard)

  pid_t pid_ = 0;
  bool outlives_us_ = false;
  Descriptor handle_;  // its folder in /proc, which is empty for good once it has been reaped
  Connection connection_;
};

}  // namespace pset::launch
