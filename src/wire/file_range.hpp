// A stretch of a file in memory, which the kernel can send without a copy.
#pragma once

#include <unistd.h>

#include <string>

namespace pset {

// Its bytes must never change, since a socket may go on reading them after the file is closed.
struct FileRange {
  int file = -1;
  off_t offset = 0;
  size_t size = 0;

  // False if they could not be read.
  [[nodiscard]] bool append_to(std::string& out) const {
    out.resize(out.size() + size);
    return ::pread(file, &out[out.size() - size], size, offset) == static_cast<ssize_t>(size);
  }
};

}  // namespace pset
