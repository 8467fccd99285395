// The process's end of one connection to its daemon.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "local/greeting.hpp"
#include "local/mailbox.hpp"
#include "local/messages.hpp"

namespace pset {

class Endpoint {
 public:
  explicit Endpoint(Descriptor socket) : socket_(std::move(socket)) {}
  Endpoint(const Endpoint&) = delete;
  Endpoint& operator=(const Endpoint&) = delete;
  ~Endpoint();

  [[nodiscard]] int socket() const { return socket_.get(); }
  // Takes the daemon's greeting, if it has come.
  [[nodiscard]] Result<> take_greeting();
  [[nodiscard]] bool greeted() const { return mailbox_.has_value(); }

  // These need the greeting.
  [[nodiscard]] const Greeting<Descriptor>& files() const { return files_; }
  [[nodiscard]] Result<> send(const std::vector<ToDesk>& messages);
  [[nodiscard]] Result<> receive(const std::function<void(ToClient)>& take);
  [[nodiscard]] bool is_idle() const { return mailbox_->is_idle(); }
  [[nodiscard]] bool is_amid_message() const { return mailbox_->is_amid_message(); }
  [[nodiscard]] bool hung_up() const;
  void set_reached(Index index) { mailbox_->set_reached(index); }
  void beat() { mailbox_->beat(); }

  // After a fork: lets go of the parent's connection without ending it.
  void disown() { socket_ = Descriptor(); }

 private:
  void wake_daemon();

  Descriptor socket_;
  Greeting<Descriptor> files_;
  std::optional<Mailbox> mailbox_;
};

}  // namespace pset
