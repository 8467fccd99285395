#include "launch/stdio/input_recording.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/hash.hpp"
#include "os/background_call.hpp"
#include "os/framed_socket.hpp"

namespace pset::launch {
namespace {

constexpr uint64_t kPieceBytes = 64 << 10;

// A file of up to this size is copied at the launcher's start, so that its user may change it. A
// longer one is read only where rank 0 runs, since thousands of nodes would swamp its server.
constexpr uint64_t kMaxDeckBytes = 1 << 20;

// Seals tell how the recording has ended, since every process sees them and they need no memory.
constexpr int kComplete = F_SEAL_GROW;
constexpr int kBroken = F_SEAL_SHRINK;  // a read failed, so the input may go on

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
    if (count < 0 && (errno == EAGAIN || errno == EINTR)) continue;
    if (count < 0) fcntl(recording.get(), F_ADD_SEALS, kBroken);
    if (count <= 0) break;
    write_all(recording.get(), std::string_view(piece).substr(0, count));
    size += count;
  }
  fcntl(recording.get(), F_ADD_SEALS, kComplete);
}

Result<std::string> read_piece(int file, off_t offset) {
  std::string piece(kPieceBytes, '\0');
  const ssize_t count = pread(file, piece.data(), piece.size(), offset);
  if (count < 0) return fail_errno("read rank 0's input");
  piece.resize(count);
  return piece;
}

// A file that can't be copied leaves the recording incomplete, and is treated as a long one.
void copy_deck(const Descriptor& recording) {
  const off_t start = lseek(STDIN_FILENO, 0, SEEK_CUR);
  const off_t limit = start + static_cast<off_t>(kMaxDeckBytes);
  if (status_of(STDIN_FILENO).st_size > limit) return;
  for (off_t offset = start; offset <= limit;) {
    const Result<std::string> piece = read_piece(STDIN_FILENO, offset);
    if (!piece || !write_all(recording.get(), *piece)) return;
    if (piece->empty()) {
      fcntl(recording.get(), F_ADD_SEALS, kComplete | F_SEAL_WRITE);
      return;
    }
    offset += std::ssize(*piece);
  }
}

}  // namespace

Result<Descriptor> record_input() {
  Descriptor recording(memfd_create("pset-input", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!recording) return fail_errno("make a file for rank 0's input");
  if (kind_of_input() == InputSource::Kind::kFile) copy_deck(recording);
  if (kind_of_input() != InputSource::Kind::kStream) return recording;
  Descriptor copy(fcntl(recording.get(), F_DUPFD_CLOEXEC, 0));
  if (!copy) return fail_errno("record rank 0's input");
  start_quiet_thread([file = std::move(copy)] { fill(file); }).detach();
  return recording;
}

InputSource::InputSource(const Descriptor& recording) : kind_(kind_of_input()) {
  if (kind_ == Kind::kDevice) {
    terminal_ = isatty(file_) != 0;
  } else if (kind_ == Kind::kStream || has_seal(recording.get(), kComplete)) {
    file_ = recording.get();
  } else {
    start_ = lseek(file_, 0, SEEK_CUR);
  }
}

InputSource InputSource::of_file(const Descriptor& file) {
  InputSource source;
  source.kind_ = Kind::kFile;
  source.file_ = file.get();
  return source;
}

uint64_t InputSource::size() const { return std::max<off_t>(status_of(file_).st_size - start_, 0); }

Result<InputMark> InputSource::mark(uint64_t size, const std::function<bool()>& goes_on) const {
  if (kind_ == Kind::kFile) {
    const timespec time = status_of(file_).st_ctim;
    const std::pair changed_at{time.tv_sec, time.tv_nsec};
    if (std::exchange(changed_at_, changed_at) != changed_at) digests_ = {{0, 0}};
  }
  // Each piece's digest is the next one's seed, so one that ends inside a piece leads nowhere.
  auto known = std::prev(digests_.upper_bound(size));
  while (known->first != size && known->first % kPieceBytes != 0)
    known = std::prev(digests_.erase(known));
  uint64_t digest = known->second;
  for (uint64_t offset = known->first; offset < size; offset += kPieceBytes) {
    const bool gives_up = !goes_on();
    if (gives_up || size - offset < kPieceBytes) digests_[offset] = digest;
    if (gives_up) return fail(PSET_SUPERSEDED, "the world is over");
    const Result<std::string> piece = read(offset);
    if (!piece) return tl::unexpected(piece.error());
    digest = hash_bytes(piece->substr(0, size - offset), digest);
  }
  digests_[size] = digest;
  return InputMark{size, digest, kind_ == Kind::kStream, terminal_};
}

Descriptor InputSource::reopen() const {
  if (kind_ == Kind::kStream) return {};
  if (kind_ == Kind::kDevice) return Descriptor(fcntl(file_, F_DUPFD_CLOEXEC, 0));
  // A copy of the descriptor would share its offset with our parent and with earlier worlds.
  Descriptor file(open(fmt::format("/proc/self/fd/{}", file_).c_str(), O_RDONLY | O_CLOEXEC));
  if (lseek(file.get(), start_, SEEK_SET) < 0) return {};
  return file;
}

Result<std::string> InputSource::read(uint64_t offset) const {
  if (kind_ == Kind::kStream && has_seal(file_, kBroken) && offset >= size())
    return fail(PSET_SYSTEM_ERROR, kBrokenInput);
  return read_piece(file_, start_ + static_cast<off_t>(offset));
}

bool InputSource::may_grow() const { return kind_ == Kind::kStream && !has_seal(file_, kComplete); }

}  // namespace pset::launch
