// The chance in a scenario: streams and distributions that depend only on its seed.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/draws.hpp"

namespace pset::drill {

class Random : public Draws {
 public:
  using Draws::Draws;

  // An independent stream, the same however much has been drawn from this one.
  [[nodiscard]] Random stream(std::string_view purpose, uint64_t number = 0) const {
    return Random(hash_number(number, hash_bytes(purpose, seed())));
  }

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
};

}  // namespace pset::drill
