#include "local/greeting.hpp"

#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

namespace pset {
namespace {

// Its number changes with the shared memory's layout or the messages' meaning.
constexpr std::string_view kBanner = "pset local protocol 8\n";

using Files = std::array<int, 5>;

struct Envelope {
  std::array<char, kBanner.size()> text{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(Files))> control{};
  iovec part{text.data(), text.size()};
  msghdr header{.msg_iov = &part,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

Greeting<Descriptor> take_files(msghdr& header) {
  Files files{-1, -1, -1, -1, -1};
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  if (control && control->cmsg_type == SCM_RIGHTS) {
    std::memcpy(files.data(), CMSG_DATA(control), control->cmsg_len - CMSG_LEN(0));
  }
  return {Descriptor(files[0]), Descriptor(files[1]), Descriptor(files[2]), Descriptor(files[3]),
          Descriptor(files[4])};
}

}  // namespace

Result<Descriptor> create_bell() {
  Descriptor bell(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!bell) return fail_errno("create an eventfd");
  return bell;
}

void ring_bell(int bell) { ::eventfd_write(bell, 1); }

void silence_bell(int bell) {
  eventfd_t rings = 0;
  ::eventfd_read(bell, &rings);
}

Result<> send_greeting(int socket, const Greeting<int>& greeting) {
  const Files files{greeting.board, greeting.common_bell, greeting.mailbox, greeting.own_bell,
                    greeting.doorbell};
  Envelope envelope;
  kBanner.copy(envelope.text.data(), envelope.text.size());
  cmsghdr* control = CMSG_FIRSTHDR(&envelope.header);
  *control = {CMSG_LEN(sizeof files), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), files.data(), sizeof files);
  if (::sendmsg(socket, &envelope.header, MSG_NOSIGNAL) < 0) return fail_errno("greet a process");
  return {};
}

Result<std::optional<Greeting<Descriptor>>> receive_greeting(int socket) {
  Envelope envelope;
  const ssize_t size = ::recvmsg(socket, &envelope.header, MSG_CMSG_CLOEXEC);
  if (size < 0 && errno == EAGAIN) return std::nullopt;
  if (size <= 0) return fail(PSET_UNREACHABLE, "the daemon closed the connection at once");
  Greeting<Descriptor> greeting = take_files(envelope.header);
  if (std::string_view(envelope.text.data(), size) != kBanner) {
    return fail(PSET_BAD_ARGUMENT, "the daemon and libpset are of different versions");
  }
  if (!greeting.doorbell) {
    return fail(PSET_SYSTEM_ERROR, "cannot take the daemon's descriptors: too many open files");
  }
  return greeting;
}

}  // namespace pset
