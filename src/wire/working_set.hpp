// The memory that nearly every turn of an event loop reads, to be fetched as the turn begins.
#pragma once

#include <uv.h>

#include <array>
#include <utility>

#include "base/prefetch.hpp"
#include "base/result.hpp"

namespace pset {

class WorkingSet {
 public:
  // It becomes the loop's `data`, which must be null in a loop without one.
  explicit WorkingSet(uv_loop_t* loop) : loop_(loop) { loop->data = this; }
  WorkingSet(WorkingSet&&) = delete;
  ~WorkingSet() { loop_->data = nullptr; }

  // It does no harm if the memory is freed later.
  void add(Memory memory) {
    PSET_ASSERT(count_ < parts_.size());
    parts_[count_++] = memory;
  }

  // Call it as early in a turn as can be. Only the first call of each counts.
  static void fetch(const uv_loop_t* loop) {
    auto* self = static_cast<WorkingSet*>(loop->data);
    if (self == nullptr || std::exchange(self->fetched_, true)) return;
    for (const Memory part : std::span(self->parts_).first(self->count_)) prefetch(part);
  }
  void end_turn() { fetched_ = false; }

 private:
  uv_loop_t* loop_;
  bool fetched_ = false;
  size_t count_ = 0;
  std::array<Memory, 12> parts_;
};

}  // namespace pset
