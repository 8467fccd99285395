// Draws that depend only on the seed. The standard distributions differ between libraries, so a
// seed would not replay everywhere; these draws do.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/hash.hpp"

namespace pset {

class Draws {
 public:
  explicit Draws(uint64_t seed) : seed_(seed) {}

  [[nodiscard]] uint64_t seed() const { return seed_; }
  uint64_t next() { return hash_number(++draws_, seed_); }
  uint64_t below(uint64_t limit) { return next() % limit; }
  // Both ends included.
  uint64_t between(uint64_t least, uint64_t most) { return least + below(most - least + 1); }
  // In [0, 1).
  double unit() { return static_cast<double>(next() >> 11) * 0x1p-53; }

  // Up to `count` of `pool`, in random order.
  template <class T>
  std::vector<T> sample(std::vector<T> pool, size_t count) {
    count = std::min(count, pool.size());
    for (size_t place = 0; place < count; ++place) {
      std::swap(pool[place], pool[between(place, pool.size() - 1)]);
    }
    pool.resize(count);
    return pool;
  }

 private:
  uint64_t seed_;
  uint64_t draws_ = 0;
};

}  // namespace pset
