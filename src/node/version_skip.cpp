#include "node/version_skip.hpp"

#include "base/hash.hpp"

namespace pset {

// The view lifts a row that is not beyond its last by whole laps of kRows.
VersionSkip skip_versions(Incarnation coordinator, Term term) {
  constexpr uint64_t kVersionsInARow = 1'000'000;
  constexpr uint64_t kRows = 100'000'000;
  const uint64_t row = kRows + hash_number(term.value, coordinator.value) % kRows;
  return {.beyond = Version(row * kVersionsInARow), .renews_runs = true};
}

}  // namespace pset
