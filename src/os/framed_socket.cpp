#include "os/framed_socket.hpp"

#include <array>
#include <cstring>

namespace pset::launch {

Result<Descriptor> Connection::open() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return fail_errno("make a socket");
  }
  *this = Connection(Descriptor(ends[0]));
  name_senders(ends[0]);
  return Descriptor(ends[1]);
}

void Connection::watch(Poller& poller, std::function<void()> on_input) {
  auto on_ready = [this, on_input = std::move(on_input)] {
    exchange();
    on_input();
  };
  poller.add(socket_.get(), std::move(on_ready), !output_.empty());
}

void Connection::exchange() {
  if (!socket_) return;
  flush();
  static std::array<char, 65536> buffer;
  const ssize_t count = receive(socket_.get(), buffer.data(), buffer.size(), writer_);
  if (count > 0) {
    input_.append(buffer.data(), count);
  } else if (count == 0 || (errno != EAGAIN && errno != EINTR)) {
    socket_ = {};
  }
}

void Connection::write(std::string_view bytes) {
  if (!socket_) return;
  output_ += bytes;
  flush();
}

void Connection::flush() {
  if (output_.empty()) return;
  const ssize_t count = send(socket_.get(), &output_[written_], output_.size() - written_,
                             MSG_DONTWAIT | MSG_NOSIGNAL);
  if (count > 0) written_ += count;
  if (written_ == output_.size() || (count < 0 && errno != EAGAIN && errno != EINTR)) {
    output_ = {};
    written_ = 0;
  }
}

std::string Connection::take_bytes(size_t count) {
  std::string bytes = input_.substr(0, count);
  input_.erase(0, count);
  return bytes;
}

std::optional<std::string> Connection::take_frame() {
  const size_t end = input_.find('\n');
  if (end == std::string::npos) return std::nullopt;
  const size_t size = std::stoull(input_.substr(0, end));
  if (input_.size() - end - 1 < size) return std::nullopt;
  std::string bytes = input_.substr(end + 1, size);
  input_.erase(0, end + 1 + size);
  return bytes;
}

void name_senders(int socket) {
  const int yes = 1;
  setsockopt(socket, SOL_SOCKET, SO_PASSCRED, &yes, sizeof yes);
}

ssize_t receive(int socket, void* bytes, size_t size, ucred& sender, Descriptor* pidfd) {
  iovec part{bytes, size};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof sender) + CMSG_LEN(sizeof(int))> control{};
  msghdr message{nullptr, 0, &part, 1, control.data(), control.size()};
  const ssize_t count = recvmsg(socket, &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (count < 0) return count;
  for (auto* header = CMSG_FIRSTHDR(&message); header; header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_type == SCM_CREDENTIALS) {
      std::memcpy(&sender, CMSG_DATA(header), sizeof sender);
      continue;
    }
    int number = -1;
    std::memcpy(&number, CMSG_DATA(header), sizeof number);
    Descriptor passed(number);  // one of the sender's own choosing is closed
    if (header->cmsg_type != SCM_RIGHTS && pidfd != nullptr) *pidfd = std::move(passed);
  }
  return count;
}

bool write_all(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::write(descriptor, bytes.data(), bytes.size());
    if (count < 0 && errno != EAGAIN && errno != EINTR) return false;
    if (count > 0) bytes.remove_prefix(count);
    pollfd room{descriptor, POLLOUT};
    if (!bytes.empty()) poll(&room, 1, -1);
  }
  return true;
}

}  // namespace pset::launch
