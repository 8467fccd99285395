// The memory that nearly every turn of an event loop reads. After a sleep all of it has left the
// caches, and the code would miss one line after another. Fetched together, the misses overlap.
#pragma once

#include <uv.h>

#include <array>
#include <span>
#include <utility>

#include "base/result.hpp"

namespace pset {

inline void prefetch(const void* start, size_t bytes) {
  constexpr size_t kLineBytes = 64;
  for (size_t offset = 0; offset < bytes; offset += kLineBytes) {
    __builtin_prefetch(static_cast<const char*>(start) + offset, 1);
  }
}

class WorkingSet {
 public:
  // It becomes the loop's `data`, which must be null in a loop without one.
  explicit WorkingSet(uv_loop_t* loop) : loop_(loop) { loop->data = this; }
  WorkingSet(WorkingSet&&) = delete;
  ~WorkingSet() { loop_->data = nullptr; }

  // It does no harm if the memory is freed later.
  void add(std::span<const std::byte> memory) {
    PSET_ASSERT(count_ < parts_.size());
    parts_[count_++] = memory;
  }
  template <class Object>
  void add_object(const Object& object) {
    add(std::as_bytes(std::span(&object, 1)));
  }

  // Call it as early in a turn as can be. Only the first call of each counts.
  static void fetch(const uv_loop_t* loop) {
    auto* self = static_cast<WorkingSet*>(loop->data);
    if (self == nullptr || std::exchange(self->fetched_, true)) return;
    for (size_t part = 0; part < self->count_; ++part) {
      prefetch(self->parts_[part].data(), self->parts_[part].size());
    }
  }
  void end_turn() { fetched_ = false; }

 private:
  uv_loop_t* loop_;
  bool fetched_ = false;
  size_t count_ = 0;
  std::array<std::span<const std::byte>, 12> parts_;
};

}  // namespace pset
