#include "client/endpoint.hpp"

#include <sys/socket.h>

namespace pset {

// Unlike closing, this ends the connection even if a child still has a copy of it.
Endpoint::~Endpoint() { ::shutdown(socket_.get(), SHUT_RDWR); }

Result<> Endpoint::take_greeting() {
  auto greeting = receive_greeting(socket_.get());
  if (!greeting) return tl::unexpected(greeting.error());
  if (!*greeting) return {};
  files_ = std::move(**greeting);
  // The mailbox's file stays open, so that a lost connection frees all that the next one needs.
  return Mailbox::open(files_.mailbox.get(), Mailbox::Side::kProcess).map([&](Mailbox&& mailbox) {
    mailbox_.emplace(std::move(mailbox));
  });
}

Result<> Endpoint::send(const std::vector<ToDesk>& messages) {
  for (const ToDesk& message : messages) mailbox_->post(message);
  return mailbox_->send().map([&](bool sent) {
    if (sent) wake_daemon();
  });
}

Result<> Endpoint::receive(const std::function<void(ToClient)>& take) {
  return mailbox_->receive<ToClient>(take).map([&](bool blocked) {
    if (blocked) wake_daemon();
  });
}

// After its greeting the daemon sends only zeros, to wake this thread, and why it hangs up.
bool Endpoint::hung_up() const {
  for (char byte = 0; byte == 0;) {
    const ssize_t size = ::recv(socket_.get(), &byte, 1, 0);
    if (size <= 0) return size == 0 || errno != EAGAIN;
  }
  return true;
}

void Endpoint::wake_daemon() {
  if (mailbox_->ring()) ring_bell(files_.doorbell.get());
}

}  // namespace pset
