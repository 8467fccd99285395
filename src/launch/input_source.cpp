#include "launch/input_source.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/hash.hpp"
#include "launch/connection.hpp"
#include "launch/quiet_thread.hpp"

namespace pset::launch {
namespace {

constexpr uint64_t kPieceBytes = 64 << 10;

// The recording's seals hold its state, since every process sees them and they need no memory.
constexpr int kComplete = F_SEAL_GROW;
constexpr int kRestClaimed = F_SEAL_SEAL;  // the kernel grants it only once

bool has_seal(int file, int seal) { return (fcntl(file, F_GET_SEALS) & seal) != 0; }

struct stat status_of(int file) {
  struct stat status {};
  fstat(file, &status);
  return status;
}

InputSource::Kind kind_of_input() {
  const mode_t mode = status_of(STDIN_FILENO).st_mode;
  if (S_ISREG(mode)) return InputSource::Kind::kFile;
  return S_ISFIFO(mode) || S_ISSOCK(mode) ? InputSource::Kind::kStream : InputSource::Kind::kDevice;
}

void fill(const Descriptor& recording) {
  std::string piece(kPieceBytes, '\0');
  for (uint64_t size = 0; size < kMaxRecordedBytes;) {
    pollfd input{STDIN_FILENO, POLLIN};
    poll(&input, 1, -1);
    // Room is made first, so that bytes which can't be recorded stay in the stream.
    const auto wanted = static_cast<off_t>(std::min(kPieceBytes, kMaxRecordedBytes - size));
    if (fallocate(recording.get(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(size), wanted) != 0)
      break;
    const ssize_t count = read(STDIN_FILENO, piece.data(), wanted);
    if (count < 0 && errno == EAGAIN) continue;
    if (count <= 0) break;
    write_all(recording.get(), std::string_view(piece).substr(0, count));
    size += count;
  }
  fcntl(recording.get(), F_ADD_SEALS, kComplete);
}

}  // namespace

Result<Descriptor> record_input() {
  Descriptor recording(memfd_create("pset-input", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!recording) return fail_errno("make a file for rank 0's input");
  if (kind_of_input() != InputSource::Kind::kStream) return recording;
  Descriptor copy(fcntl(recording.get(), F_DUPFD_CLOEXEC, 0));
  if (!copy) return fail_errno("record rank 0's input");
  start_quiet_thread([file = std::move(copy)] { fill(file); }).detach();
  return recording;
}

InputSource::InputSource(const Descriptor& recording) : kind_(kind_of_input()) {
  if (kind_ == Kind::kStream) file_ = recording.get();
  if (kind_ == Kind::kDevice) fixed_mark_.terminal = isatty(file_) != 0;
  if (kind_ != Kind::kFile) return;
  start_ = lseek(file_, 0, SEEK_CUR);
  fixed_mark_ = mark_of_first(std::max<off_t>(status_of(file_).st_size - start_, 0));
}

uint64_t InputSource::size() const {
  return kind_ == Kind::kStream ? status_of(file_).st_size : fixed_mark_.size;
}

InputMark InputSource::mark() const {
  return kind_ == Kind::kStream ? mark_of_first(size()) : fixed_mark_;
}

bool InputSource::matches(const InputMark& other) const {
  const InputMark own = mark();
  if (own.terminal || other.terminal) return own.terminal == other.terminal;
  if (own.size == other.size) return own.digest == other.digest;
  return own.size > other.size && other.partial && mark_of_first(other.size).digest == other.digest;
}

InputMark InputSource::mark_of_first(uint64_t size) const {
  uint64_t digest = 0;
  for (uint64_t offset = 0; offset < std::min(size, kMaxRecordedBytes); offset += kPieceBytes) {
    digest = hash_bytes(read(offset).value_or("").substr(0, size - offset), digest);
  }
  return {.size = size, .digest = digest, .partial = kind_ == Kind::kStream};
}

Descriptor InputSource::reopen() const {
  if (kind_ == Kind::kStream) return {};
  if (kind_ == Kind::kDevice) return Descriptor(fcntl(file_, F_DUPFD_CLOEXEC, 0));
  // A copy of the descriptor would share its offset with our parent and with earlier worlds.
  Descriptor file(open("/proc/self/fd/0", O_RDONLY | O_CLOEXEC));
  if (lseek(file.get(), start_, SEEK_SET) < 0) return {};
  return file;
}

Result<std::string> InputSource::read(uint64_t offset) const {
  std::string piece(kPieceBytes, '\0');
  const ssize_t count =
      pread(file_, piece.data(), piece.size(), start_ + static_cast<off_t>(offset));
  if (count < 0) return fail_errno("read rank 0's input");
  piece.resize(count);
  return piece;
}

bool InputSource::may_grow() const { return kind_ == Kind::kStream && !has_seal(file_, kComplete); }

bool InputSource::claim_rest() const { return fcntl(file_, F_ADD_SEALS, kRestClaimed) == 0; }

bool InputSource::is_rest_claimed() const {
  return kind_ == Kind::kStream && has_seal(file_, kRestClaimed);
}

}  // namespace pset::launch
