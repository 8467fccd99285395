// The one source of chance in a simulation.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <iterator>

#include "base/draws.hpp"
#include "base/ids.hpp"

namespace pset::sim {

class Random : public Draws {
 public:
  explicit Random(uint64_t seed) : Draws(hash_number(seed)) {}

  using Draws::between;
  Duration between(Duration least, Duration most) {
    return least + Duration(below((most - least).count() + 1));
  }
  // Each doubling from `least`, which is positive, to `most` is as likely as any other.
  Duration spread(Duration least, Duration most) {
    const Duration low = least * (int64_t{1} << below(std::bit_width(uint64_t(most / least))));
    return between(low, std::min(2 * low, most));
  }
  bool chance(double probability) { return probability > 0 && unit() < probability; }

  template <class Range>
  auto pick(const Range& range) {
    return *std::next(std::begin(range), below(std::size(range)));
  }
  template <class T>
  T pick(std::initializer_list<T> values) {
    return values.begin()[below(values.size())];
  }
};

}  // namespace pset::sim
