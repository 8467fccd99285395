// A pset-pmix process, which serves one world. A libpmix server that has seen its clients die can
// deadlock, so each world gets a fresh one, started ahead of time.
#pragma once

#include <csignal>
#include <filesystem>
#include <memory>

#include "launch/connection.hpp"
#include "launch/pmix_messages.hpp"

namespace pset::launch {

class PmixHelper {
 public:
  // It keeps its files in `folder`, and complains to `errors`. `preload` is what modern_pmix_of()
  // found.
  [[nodiscard]] static Result<std::unique_ptr<PmixHelper>> start(
      const std::filesystem::path& program, const std::filesystem::path& folder,
      const std::string& preload, int errors);
  PmixHelper(const PmixHelper&) = delete;
  PmixHelper& operator=(const PmixHelper&) = delete;
  // Kills it. Our owner reaps it, like any child.
  ~PmixHelper();

  [[nodiscard]] pid_t pid() const { return pid_; }
  [[nodiscard]] Connection& connection() { return connection_; }
  // Lets it go on if somebody has stopped it. False if it has exited and been reaped.
  bool wake() const { return signal(SIGCONT); }  // NOLINT(modernize-use-nodiscard)
  void send(const ToPmix& message) { connection_.write(Connection::frame(message)); }

 private:
  PmixHelper() = default;
  bool signal(int number) const;  // NOLINT(modernize-use-nodiscard)

  pid_t pid_ = 0;
  Descriptor handle_;  // its folder in /proc, which is empty for good once it has been reaped
  Connection connection_;
};

}  // namespace pset::launch
