// Reads a file through one small buffer, so that neighbouring reads share a system call.
#pragma once

#include <string>
#include <string_view>

#include "base/descriptor.hpp"

namespace pset {

class FileWindow {
 public:
  FileWindow(Descriptor file, uint64_t size) : file_(std::move(file)), size_(size) {}

  // Only the first size() bytes are ever read, and they must not change.
  [[nodiscard]] uint64_t size() const { return size_; }
  void resize(uint64_t size);

  // Valid until the next call. Fails if the range ends beyond size().
  [[nodiscard]] Result<std::string_view> view(uint64_t offset, uint64_t length);
  // The size less any run of `byte` at the end. Later views read the file anew, so those bytes may
  // be changing.
  [[nodiscard]] Result<uint64_t> size_without_trailing(char byte);
  // Gives back the memory that a long view took.
  void trim();

 private:
  [[nodiscard]] Result<> fill(uint64_t offset, uint64_t length);

  Descriptor file_;
  uint64_t size_;
  uint64_t start_ = 0;  // of buffer_, in the file
  std::string buffer_;
};

}  // namespace pset
