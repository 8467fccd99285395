// After a sleep, a process's memory has left the caches, and its code would miss one line after
// another. Lines that are asked for together arrive together.
#pragma once

#include <cstddef>
#include <span>

namespace pset {

using Memory = std::span<const std::byte>;

template <class Object>
[[nodiscard]] Memory memory_of(const Object& object) {
  return std::as_bytes(std::span(&object, 1));
}

// It does no harm if the memory is not there.
inline void prefetch(const void* start, size_t bytes) {
  constexpr size_t kLineBytes = 64;
  for (size_t offset = 0; offset < bytes; offset += kLineBytes) {
    __builtin_prefetch(static_cast<const char*>(start) + offset, 1);
  }
}

inline void prefetch(Memory memory) { prefetch(memory.data(), memory.size()); }

}  // namespace pset
