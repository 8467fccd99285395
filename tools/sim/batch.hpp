// Many seeds, on several threads.
#pragma once

#include <functional>

#include "sim/run.hpp"

namespace pset::sim {

struct BatchOptions {
  uint64_t first = 1;
  uint64_t last = 1;
  uint32_t jobs = 1;
  uint64_t failure_limit = UINT64_MAX;  // no seed starts after so many have failed
  RunOptions run;
};

struct Totals {
  uint64_t seeds = 0;
  uint64_t failed = 0;
  uint64_t faults = 0;
  uint64_t commits = 0;
  uint64_t oustings = 0;
  uint64_t cut_short = 0;
  uint64_t large = 0;  // seeds with over 100 daemons
};

// Called after each seed, from one thread at a time, with totals that include it.
using SeedObserver = std::function<void(uint64_t seed, const RunReport&, const Totals&)>;

[[nodiscard]] Totals run_batch(const BatchOptions& options, const SeedObserver& observe);

}  // namespace pset::sim
