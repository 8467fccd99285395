#include "node/version_skip.hpp"

namespace pset {
namespace {

constexpr int64_t kVersionsInARow = 1'000'000;
constexpr Duration kTimeOfARow = std::chrono::milliseconds(10);  // no name fills one so fast
// Rows go round in nearly two years, so that versions stay below 2^53 for readers of JSON.
constexpr int64_t kRows = 6'000'000'000;
constexpr int64_t kFirstRow = 100'000'000;
// For a clock that is behind the founder's.
constexpr Duration kHeadStart = std::chrono::days(100);

int64_t modulo(int64_t number, int64_t by) { return (number % by + by) % by; }

}  // namespace

// A daemon forgets a skip only in a restart, and then waits an election timeout before it stands.
// So it needs one row in each such span, and the span's other rows go to other seats, whose clocks
// may show the same time later.
VersionSkip skip_versions(const Genesis& genesis, NodeId coordinator, Duration wall_time) {
  const int64_t span = genesis.settings.election_timeout / kTimeOfARow;
  const int64_t now = modulo((wall_time - genesis.began + kHeadStart) / kTimeOfARow, kRows);
  const int64_t row = kFirstRow + now - now % span + coordinator.value % span;
  return {Version(row * kVersionsInARow)};
}

}  // namespace pset
