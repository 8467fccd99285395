#include "check/checks.hpp"

namespace pset::drill {

Findings check_promises(const Evidence& evidence) {
  Findings findings;
  for (const Crash& crash : evidence.history.crashes) {
    findings.add("no_crash", "at {}, {}", evidence.when(crash.time), crash.what);
  }
  for (const auto check : {check_lists, check_reads, check_catch_up, check_meetings,
                           check_publishes, check_ranks, check_evictions}) {
    check(evidence, findings);
  }
  return findings;
}

}  // namespace pset::drill
