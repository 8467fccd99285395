// The report's entry for each occurrence.
#pragma once

#include "check/checks.hpp"
#include "report/report.hpp"

namespace pset::drill {

// In the plan's order. Adds to `findings` where a burst misses an expectation or never settles.
[[nodiscard]] Json report_events(const Evidence& evidence, Findings& findings);

// To the microsecond.
[[nodiscard]] double to_milliseconds(Nanos time);

}  // namespace pset::drill
