// Reads a file through one small buffer, so that neighbouring reads share a system call.
#pragma once

#include <sys/uio.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/descriptor.hpp"

namespace pset {

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

// A read would otherwise write its time to the disk, and could wait for that.
void spare_access_time(const Descriptor& file);

class FileWindow {
 public:
  FileWindow(Descriptor file, uint64_t size) : file_(std::move(file)), size_(size) {}

  // Fails with PSET_NOT_FOUND if there is no such file.
  [[nodiscard]] static Result<FileWindow> open(const std::filesystem::path& path);

  // Another window on a file that is open, whatever has become of its name.
  [[nodiscard]] static Result<FileWindow> open(const Descriptor& file);

  // Only the first size() bytes are ever read, and they must not change.
  [[nodiscard]] uint64_t size() const { return size_; }
  void resize(uint64_t size);

  // Valid until the next call. Fails if the range ends beyond size().
  [[nodiscard]] Result<std::string_view> view(uint64_t offset, uint64_t length);
  // The size less any run of `byte` at the end. Later views read the file anew, so those bytes may
  // be changing.
  [[nodiscard]] Result<uint64_t> size_without_trailing(char byte);
  // From now on a view reads no more than its own bytes.
  void stop_reading_ahead() { reads_ahead_ = false; }
  // Gives back the memory that a long view took.
  void trim();

  // From now on a view that would wait for the disk, that the disk fails, or that falls short,
  // fails with PSET_PENDING. Where the file system can't tell, as on tmpfs and NFS, it reads as
  // before.
  void stop_waiting();
  // For a file system that has no cache to ask.
  void do_without_cache() { read_flags_ = 0; }
  // What the last such view lacked.
  [[nodiscard]] ByteRange missed() const { return missed_; }

  // ---- For any thread ----
  // Waits for the disk. Fewer bytes only if the file ends sooner.
  [[nodiscard]] Result<std::string> read_afresh(ByteRange range) const;
  // Brings some of what follows a range that has just been read into the kernel's cache. False if
  // the range itself is not there.
  [[nodiscard]] bool read_ahead_of(ByteRange range) const;
  [[nodiscard]] const Descriptor& descriptor() const { return file_; }

 private:
  [[nodiscard]] Result<> fill(uint64_t offset, uint64_t length);

  Descriptor file_;
  uint64_t size_;
  uint64_t start_ = 0;  // of buffer_, in the file
  std::string buffer_;
  bool waits_ = true;
  bool reads_ahead_ = true;
  int read_flags_ = RWF_NOWAIT;  // unless it waits
  ByteRange missed_;
};

}  // namespace pset
