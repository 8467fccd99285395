#include "storage/file_window.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

namespace pset {
namespace {

constexpr uint64_t kReadAheadBytes = 16 << 10;
constexpr uint64_t kFetchAheadBytes = 256 << 10;

}  // namespace

void spare_access_time(const Descriptor& file) { ::fcntl(file.get(), F_SETFL, O_NOATIME); }

Result<FileWindow> FileWindow::open(const std::filesystem::path& path) {
  // O_NONBLOCK, or a FIFO in the file's place would hang the call.
  Descriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat facts {};
  if (!file || ::fstat(file.get(), &facts) != 0) {
    const pset_status status = errno == ENOENT ? PSET_NOT_FOUND : PSET_SYSTEM_ERROR;
    return fail_errno("open " + path.string(), status);
  }
  if (!S_ISREG(facts.st_mode)) {
    return fail(PSET_BAD_ARGUMENT, "{} is not a regular file", path.string());
  }
  return FileWindow(std::move(file), facts.st_size);
}

Result<FileWindow> FileWindow::open(const Descriptor& file) {
  Descriptor copy(::fcntl(file.get(), F_DUPFD_CLOEXEC, 0));
  struct stat facts {};
  if (!copy || ::fstat(copy.get(), &facts) != 0) return fail_errno("read the log");
  return FileWindow(std::move(copy), facts.st_size);
}

void FileWindow::stop_waiting() {
  waits_ = false;
  spare_access_time(file_);
}

void FileWindow::resize(uint64_t size) {
  if (size < size_) buffer_.clear();
  size_ = size;
}

Result<std::string_view> FileWindow::view(uint64_t offset, uint64_t length) {
  if (offset + length > size_) return fail(PSET_SYSTEM_ERROR, "it reaches past the file's end");
  if (offset < start_ || offset + length > start_ + buffer_.size()) {
    const uint64_t least = reads_ahead_ ? std::min(kReadAheadBytes, size_ - offset) : 0;
    const Result<> filled = fill(offset, std::max(length, least));
    if (!filled) {
      buffer_.clear();
      return tl::unexpected(filled.error());
    }
  }
  return std::string_view(buffer_).substr(offset - start_, length);
}

Result<uint64_t> FileWindow::size_without_trailing(char byte) {
  for (uint64_t end = size_; end > 0;) {
    const uint64_t start = end - std::min(end, kReadAheadBytes);
    const Result<> filled = fill(start, end - start);
    const size_t last = buffer_.find_last_not_of(byte);
    buffer_.clear();
    if (!filled) return tl::unexpected(filled.error());
    if (last != std::string::npos) return start + last + 1;
    end = start;
  }
  return 0;
}

void FileWindow::trim() {
  if (buffer_.capacity() > 2 * kReadAheadBytes) std::string().swap(buffer_);
}

// A read stops short before a bad page, and only the next one fails.
Result<std::string> FileWindow::read_afresh(ByteRange range) const {
  std::string bytes(range.length, '\0');
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t count =
        ::pread(file_.get(), &bytes[done], bytes.size() - done, range.offset + done);
    if (count < 0) return fail_errno("read the log");
    if (count == 0) bytes.resize(done);
    done += count;
  }
  return bytes;
}

bool FileWindow::read_ahead_of(ByteRange range) const {
  std::string bytes(std::max(range.length, kFetchAheadBytes), '\0');
  std::ignore = ::pread(file_.get(), bytes.data(), kFetchAheadBytes, range.offset + range.length);
  const iovec wanted{bytes.data(), range.length};
  return ::preadv2(file_.get(), &wanted, 1, range.offset, RWF_NOWAIT) > 0;
}

Result<> FileWindow::fill(uint64_t offset, uint64_t length) {
  start_ = offset;
  buffer_.resize(length);
  for (uint64_t done = 0; done < length;) {
    const iovec rest{&buffer_[done], length - done};
    const ssize_t count = ::preadv2(file_.get(), &rest, 1, offset + done, waits_ ? 0 : read_flags_);
    if (count < 0 && errno == EOPNOTSUPP && std::exchange(read_flags_, 0) != 0) continue;
    // Linux 5.9 and 5.10 return 0 for a miss, so only a read that waits can tell the end.
    if (count <= 0 && !waits_) {
      missed_ = {offset, length};
      return fail(PSET_PENDING, "it is not in memory");
    }
    if (count < 0) return fail_errno("read it");
    if (count == 0) return fail(PSET_SYSTEM_ERROR, "the file was cut short while it was open");
    done += count;
  }
  return {};
}

}  // namespace pset
