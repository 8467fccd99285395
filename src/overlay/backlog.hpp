// Attaches and users' changes that wait for room on their way up, in the order in which they came.
#pragma once

#include <deque>
#include <optional>

#include "overlay/window.hpp"

namespace pset {

class Backlog {
 public:
  // The children's windows keep it from filling, unless single requests are huge.
  [[nodiscard]] bool full() const { return bytes_ >= kMostBytes; }
  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  // Of those that cover no child's parcel.
  [[nodiscard]] size_t own_bytes() const { return own_bytes_; }

  void add(Parcel parcel);
  // The oldest as one parcel, until they fill `room`.
  [[nodiscard]] std::optional<Parcel> take(size_t room);

 private:
  static constexpr size_t kMostBytes = size_t{4} << 20;

  std::deque<Parcel> waiting_;
  size_t bytes_ = 0;
  size_t own_bytes_ = 0;
};

}  // namespace pset
