#include "fence/labelled_file.hpp"

#include <sys/mman.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "fence/world.hpp"

namespace pset::fence {
namespace {

// The kernel ends a read after the bytes that came with a descriptor, so parcels never merge.
struct Envelope {
  uint32_t label = 0;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  iovec text{&label, sizeof label};
  msghdr header{.msg_iov = &text,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = CMSG_LEN(sizeof(int))};
};

}  // namespace

Result<LabelledFile> wrap(uint32_t label, std::string_view bytes) {
  Descriptor file(::memfd_create("pset-fence", MFD_CLOEXEC));
  if (!file || ::write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) {
    return fail_errno("put a fence's bytes in shared memory");
  }
  return LabelledFile{label, std::move(file)};
}

Result<std::string> unwrap(const LabelledFile& labelled) {
  const off_t size = ::lseek(labelled.file.get(), 0, SEEK_END);
  if (size < 0 || static_cast<size_t>(size) > 2 * kMaxPartBytes) {
    return fail(PSET_BAD_ARGUMENT, "a fence's request is too large, or is no file");
  }
  std::string bytes(size, '\0');
  if (::pread(labelled.file.get(), bytes.data(), size, 0) != size) {
    return fail_errno("read a fence's bytes");
  }
  return bytes;
}

Result<> send_labelled_file(int socket, uint32_t label, const Descriptor& file) {
  Envelope envelope{label};
  const int number = file.get();
  cmsghdr* control = CMSG_FIRSTHDR(&envelope.header);
  *control = {CMSG_LEN(sizeof number), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), &number, sizeof number);
  if (::sendmsg(socket, &envelope.header, MSG_NOSIGNAL) >= 0) return {};
  const bool gone = errno == EPIPE || errno == ECONNRESET;
  return fail_errno("pass on a fence's bytes", gone ? PSET_UNREACHABLE : PSET_SYSTEM_ERROR);
}

Result<std::optional<LabelledFile>> receive_labelled_file(int socket) {
  Envelope envelope;
  const ssize_t size = ::recvmsg(socket, &envelope.header, MSG_CMSG_CLOEXEC);
  if (size < 0 && errno == EAGAIN) return std::nullopt;
  if (size <= 0) return fail(PSET_UNREACHABLE, "the fence's socket was closed");
  const cmsghdr* control = CMSG_FIRSTHDR(&envelope.header);
  if (control == nullptr || control->cmsg_len != CMSG_LEN(sizeof(int))) {
    return fail(PSET_SYSTEM_ERROR, "a fence's bytes came without their file: too many open files?");
  }
  int number = -1;
  std::memcpy(&number, CMSG_DATA(control), sizeof number);
  return LabelledFile{envelope.label, Descriptor(number)};
}

}  // namespace pset::fence
