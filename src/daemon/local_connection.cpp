#include "daemon/local_connection.hpp"

#include <sys/socket.h>

#include <array>
#include <fstream>

#include "local/greeting.hpp"
#include "local/unix_socket.hpp"

namespace pset {

ReadWatch::ReadWatch(uv_loop_t* loop, int descriptor, std::function<void()> on_readable)
    : on_readable_(std::move(on_readable)),
      handle_(make_handle(loop, this, uv_poll_init, descriptor)) {
  uv_poll_start(&handle_->poll, UV_READABLE, [](uv_poll_t* poll, int /*status*/, int /*events*/) {
    static_cast<ReadWatch*>(poll->data)->on_readable_();
  });
}

Result<std::unique_ptr<LocalConnection>> LocalConnection::accept(Descriptor socket, int board,
                                                                 int common_bell) {
  const Result<pid_t> peer = same_user_peer(socket.get());
  if (!peer) return tl::unexpected(peer.error());
  Result<Descriptor> bell = create_bell();
  if (!bell) return tl::unexpected(bell.error());
  Result<Descriptor> doorbell = create_bell();
  if (!doorbell) return tl::unexpected(doorbell.error());
  const Result<Descriptor> file = Mailbox::create();
  if (!file) return tl::unexpected(file.error());
  Result<Mailbox> mailbox = Mailbox::open(file->get(), Mailbox::Side::kDaemon);
  if (!mailbox) return tl::unexpected(mailbox.error());
  return send_greeting(socket.get(),
                       {board, common_bell, file->get(), bell->get(), doorbell->get()})
      .map([&] {
        return std::make_unique<LocalConnection>(std::move(socket), *peer, std::move(*mailbox),
                                                 std::move(*bell), std::move(*doorbell));
      });
}

LocalConnection::LocalConnection(Descriptor socket, pid_t peer, Mailbox mailbox, Descriptor bell,
                                 Descriptor doorbell)
    : socket_(std::move(socket)),
      peer_(peer),
      mailbox_(std::move(mailbox)),
      bell_(std::move(bell)),
      doorbell_(std::move(doorbell)) {}

void LocalConnection::watch(uv_loop_t* loop, const std::function<void()>& on_readable) {
  socket_watch_.emplace(loop, socket_.get(), [this, on_readable] {
    socket_readable_ = true;
    on_readable();
  });
  doorbell_watch_.emplace(loop, doorbell_.get(), [this, on_readable] {
    silence_bell(doorbell_.get());
    on_readable();
  });
}

Result<> LocalConnection::check_socket() const {
  // Bytes that were left unread would reset the connection, and the complaint would be lost.
  std::array<char, 64> bytes{};
  const ssize_t size = ::recv(socket_.get(), bytes.data(), bytes.size(), 0);
  if (size > 0) {
    return fail(PSET_BAD_ARGUMENT, "unexpected bytes: only libpset can use {}", kClientSocket);
  }
  if (size == 0 || errno != EAGAIN) return fail(PSET_UNREACHABLE, "the process has gone");
  return {};
}

// What a process said just before it went still counts.
Result<> LocalConnection::receive(const std::function<void(ToDesk)>& take) {
  Result<> connected = std::exchange(socket_readable_, false) ? check_socket() : Result<>();
  mailbox_.answer_ring();
  const auto pass_on = [&](ToDesk message) {
    if (const auto* hello = std::get_if<Hello>(&message)) tether_ = hello->tether;
    take(std::move(message));
  };
  return mailbox_.receive<ToDesk>(pass_on).and_then([&](bool blocked) {
    made_room_ |= blocked;
    return std::move(connected);
  });
}

void LocalConnection::post(const ToClient& message) {
  const bool urgent = !std::holds_alternative<Stuck>(message);
  if (urgent || mailbox_.backlog() == 0) mailbox_.post(message);
  urgent_ |= urgent;
}

Result<bool> LocalConnection::send() {
  if (mailbox_.backlog() > 2 * Mailbox::kMaxMessage) {
    return fail(PSET_BAD_ARGUMENT, "the process asks without reading the answers");
  }
  return mailbox_.send().map([&](bool sent) {
    const bool wake = std::exchange(made_room_, false) || (sent && urgent_);
    urgent_ = urgent_ && mailbox_.backlog() > 0;
    return wake;
  });
}

void LocalConnection::wake() const { ring_bell(bell_.get()); }

// If the socket is full, earlier bytes have yet to do the same.
void LocalConnection::summon() const { ::send(socket_.get(), "", 1, MSG_NOSIGNAL | MSG_DONTWAIT); }

void LocalConnection::complain(const Error& error) const {
  const std::string line = error.message + '\n';
  ::send(socket_.get(), line.data(), line.size(), MSG_NOSIGNAL);
}

bool LocalConnection::take_pulse(Time now) {
  if (!mailbox_.take_pulse()) return false;
  pulsed_ = now;
  return true;
}

bool is_traced(pid_t process) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("TracerPid:")) return line != "TracerPid:\t0";
  }
  return false;
}

}  // namespace pset
