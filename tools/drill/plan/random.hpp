// Draws that depend only on the seed, whatever the standard library.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "base/hash.hpp"

namespace pset::drill {

class Random {
 public:
  explicit Random(uint64_t seed) : seed_(seed) {}

  // An independent stream, the same however much has been drawn from this one.
  [[nodiscard]] Random stream(std::string_view purpose, uint64_t number = 0) const {
    return Random(hash_number(number, hash_bytes(purpose, seed_)));
  }

  uint64_t below(uint64_t bound) { return next() % bound; }
  uint64_t between(uint64_t least, uint64_t most) { return least + below(most - least + 1); }
  // In [0, 1).
  double unit() { return std::ldexp(static_cast<double>(next() >> 11), -53); }
  bool chance(double probability) { return unit() < probability; }
  double exponential(double rate) { return -std::log1p(-unit()) / rate; }

  // Position k of `count`, with a weight close to 1 / (k + 1)^skew: the inverse of the continuous
  // distribution, which needs no table and so suits a count that keeps growing.
  uint64_t zipf(uint64_t count, double skew) {
    const double power = std::abs(1 - skew) < 1e-6 ? 1e-6 : 1 - skew;
    const double low = std::pow(0.5, power);
    const double high = std::pow(static_cast<double>(count) + 0.5, power);
    const double place = std::pow(low + unit() * (high - low), 1 / power);
    return std::clamp<uint64_t>(std::llround(place), 1, count) - 1;
  }

  template <class List>
  const auto& pick(const List& list) {
    return list[below(list.size())];
  }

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
  uint64_t next() { return hash_number(++draws_, seed_); }

  uint64_t seed_;
  uint64_t draws_ = 0;
};

}  // namespace pset::drill
