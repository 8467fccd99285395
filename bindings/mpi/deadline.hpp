#pragma once

#include <algorithm>
#include <chrono>

#include "pset.hpp"

namespace pset::mpi {

using Clock = std::chrono::steady_clock;

inline Clock::time_point deadline_after(int64_t timeout_ms) {
  constexpr Timeout kLifetime = std::chrono::years(100);
  return Clock::now() + (timeout_ms < 0 ? kLifetime : std::min(Timeout(timeout_ms), kLifetime));
}

inline Timeout time_until(Clock::time_point deadline) {
  return std::max(Timeout(0), std::chrono::ceil<Timeout>(deadline - Clock::now()));
}

}  // namespace pset::mpi
