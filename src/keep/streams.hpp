// How many connections a launcher uses at one time for copies. One is bound by a core at each end.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace pset::keep {

[[nodiscard]] constexpr uint32_t streams_for(uint32_t slots) { return std::clamp(slots, 4U, 32U); }

// The threads on which a launcher is receiving or checking files. A part always has one, and takes
// more while others are idle. Any thread may call any method.
class Streams {
 public:
  explicit Streams(uint32_t slots) : limit_(streams_for(slots)) {}

  void take() { ++busy_; }
  void give_back() { --busy_; }
  [[nodiscard]] bool has_idle() const { return busy_ < limit_; }
  [[nodiscard]] bool is_overdrawn() const { return busy_ > limit_; }
  [[nodiscard]] uint32_t limit() const { return limit_; }

 private:
  const uint32_t limit_;
  std::atomic<uint32_t> busy_ = 0;
};

}  // namespace pset::keep
