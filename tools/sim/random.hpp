// The one source of chance in a simulation. The standard distributions differ between libraries,
// so a seed would not replay everywhere; these draws do.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <iterator>
#include <vector>

#include "base/hash.hpp"
#include "base/ids.hpp"

namespace pset::sim {

class Random {
 public:
  explicit Random(uint64_t seed) : seed_(hash_number(seed)) {}

  uint64_t next() { return hash_number(++draws_, seed_); }
  uint64_t below(uint64_t limit) { return next() % limit; }
  // Both ends included.
  uint64_t between(uint64_t least, uint64_t most) { return least + below(most - least + 1); }
  Duration between(Duration least, Duration most) {
    return least + Duration(below((most - least).count() + 1));
  }
  // Each doubling from `least`, which is positive, to `most` is as likely as any other.
  Duration spread(Duration least, Duration most) {
    const Duration low = least * (int64_t{1} << below(std::bit_width(uint64_t(most / least))));
    return between(low, std::min(2 * low, most));
  }
  bool chance(double probability) {
    return probability > 0 && static_cast<double>(next() >> 11) * 0x1p-53 < probability;
  }

  template <class Range>
  auto pick(const Range& range) {
    return *std::next(std::begin(range), below(std::size(range)));
  }
  template <class T>
  T pick(std::initializer_list<T> values) {
    return values.begin()[below(values.size())];
  }
  // Up to `count` of them, in random order.
  template <class T>
  std::vector<T> sample(std::vector<T> values, size_t count) {
    count = std::min(count, values.size());
    for (size_t position = 0; position < count; ++position) {
      std::swap(values[position], values[position + below(values.size() - position)]);
    }
    values.resize(count);
    return values;
  }

 private:
  uint64_t seed_;
  uint64_t draws_ = 0;
};

}  // namespace pset::sim
