// Ordered lists of numbers as runs with a stride, and their text form: "0-15,32,64-128:16".
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.hpp"

namespace pset {

// first, first + stride, ...: `count` numbers.
struct Run {
  uint32_t first = 0;
  uint32_t count = 0;
  int32_t stride = 1;

  [[nodiscard]] uint32_t at(uint32_t position) const {
    return first + position * static_cast<uint32_t>(stride);
  }
  bool operator==(const Run&) const = default;
  // At most kMaxProcesses numbers, none of which wraps around.
  [[nodiscard]] bool valid() const {
    const int64_t last = first + (int64_t{count} - 1) * stride;
    return count > 0 && count <= kMaxProcesses && last >= 0 && last <= int64_t{UINT32_MAX};
  }
  static constexpr bool kPacked = true;
  PSET_FIELDS(first, count, stride)
};
using Runs = std::vector<Run>;

// Calls `visit(uint32_t)` for each number, in order.
template <class Visit>
void for_each_number(std::span<const Run> runs, Visit visit) {
  for (const Run run : runs) {
    for (uint32_t position = 0; position < run.count; ++position) visit(run.at(position));
  }
}

// Adds a number at the end, lengthening the last run if it can.
void append(Runs& runs, uint32_t number);
[[nodiscard]] Runs to_runs(std::span<const uint32_t> numbers);
[[nodiscard]] uint64_t length(const Runs& runs);
[[nodiscard]] std::vector<uint32_t> expand(const Runs& runs);

[[nodiscard]] std::string format_ranges(const Runs& runs);
// Keeps the order as written; "7-4" counts down. At most kMaxProcesses numbers in all.
[[nodiscard]] Result<Runs> parse_ranges(std::string_view text);

}  // namespace pset
