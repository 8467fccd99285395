// The daemon's end of one OS process's connection.
#pragma once

#include <sys/types.h>
#include <uv.h>

#include <functional>
#include <memory>

#include "local/mailbox.hpp"
#include "local/messages.hpp"
#include "wire/stream.hpp"

namespace pset {

// Calls back while a descriptor is readable.
class ReadWatch {
 public:
  ReadWatch(uv_loop_t* loop, int descriptor, std::function<void()> on_readable);
  ReadWatch(ReadWatch&&) = delete;

 private:
  std::function<void()> on_readable_;
  Handle handle_;
};

// Whether a debugger holds the process. It reads /proc, and so may block.
[[nodiscard]] bool is_traced(pid_t process);

class LocalConnection {
 public:
  // Checks the peer's user, and greets it.
  [[nodiscard]] static Result<std::unique_ptr<LocalConnection>> accept(Descriptor socket, int board,
                                                                       int common_bell);
  LocalConnection(Descriptor socket, pid_t peer, Mailbox mailbox, Descriptor bell,
                  Descriptor doorbell);

  void watch(uv_loop_t* loop, const std::function<void()>& on_readable);
  // Empties the mailbox. Fails if the process has gone or broken the protocol.
  [[nodiscard]] Result<> receive(const std::function<void(ToDesk)>& take);
  void post(const ToClient& message);
  // True if the process should be woken.
  [[nodiscard]] Result<bool> send();
  void wake() const;
  // Wakes the library's own thread, which as a rule hears no bell.
  void summon() const;
  // The last words to a peer that is not libpset.
  void complain(const Error& error) const;

  // Whether there has been a heartbeat since the last call.
  [[nodiscard]] bool take_pulse(Time now);
  [[nodiscard]] Duration silence(Time now) const { return now - pulsed_; }
  [[nodiscard]] Index reached() const { return mailbox_.reached(); }
  [[nodiscard]] pid_t peer() const { return peer_; }
  void set_debugged(bool debugged) { debugged_ = debugged; }
  [[nodiscard]] bool debugged() const { return debugged_; }
  [[nodiscard]] TetherId tether() const { return tether_; }

 private:
  [[nodiscard]] Result<> check_socket() const;

  Descriptor socket_;
  pid_t peer_;
  TetherId tether_;  // from its Hello
  Mailbox mailbox_;
  Descriptor bell_;
  Descriptor doorbell_;
  std::optional<ReadWatch> socket_watch_;
  std::optional<ReadWatch> doorbell_watch_;
  Time pulsed_ = current_time();
  bool socket_readable_ = false;
  bool debugged_ = false;
  bool made_room_ = false;
  bool urgent_ = false;  // the backlog has something that a caller waits for
};

}  // namespace pset
