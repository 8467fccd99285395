// Ranges and durations: what parses is within its limits, and can be written and read back.
#include "base/duration.hpp"
#include "base/runs.hpp"
#include "fuzz/dice.hpp"

using namespace pset;

PSET_FUZZER(text) {
  if (const Result<Runs> runs = parse_ranges(text); runs && !runs->empty()) {
    PSET_ASSERT(length(*runs) <= kMaxProcesses);
    const Runs again = parse_ranges(format_ranges(*runs)).value();
    PSET_ASSERT(length(again) == length(*runs));
    PSET_ASSERT(length(again) > 1000 || expand(again) == expand(*runs));
  }
  if (const Result<Duration> duration = parse_duration(text)) {
    PSET_ASSERT(parse_duration(format_duration(*duration)).has_value());
  }
}
