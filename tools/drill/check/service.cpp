#include "check/service.hpp"

namespace pset::drill {
namespace {

// A change that is published again may be answered from the log.
bool took_quorum(const Call& call) {
  return call.ok() && (call.op == Op::kLatest || call.op == Op::kPublish || call.op == Op::kAttach);
}

}  // namespace

Service::Service(const History& history) {
  std::vector<Period> calls;
  for (const Call& call : history.calls) {
    if (!took_quorum(call)) continue;
    calls.push_back({call.begin - history.job.skew, call.end + history.job.skew});
  }
  std::ranges::sort(calls, {}, &Period::until);
  // A call that encloses another proves nothing more.
  for (const Period& call : calls) {
    if (proofs_.empty() || proofs_.back().from < call.from) proofs_.push_back(call);
  }
}

bool Service::outlasted(const std::vector<const Fault*>& faults, Nanos time) const {
  Period sure{time, kForever};
  for (const Fault* fault : faults) sure = sure.within({fault->sure_from, fault->sure_until});
  const auto proof = std::ranges::lower_bound(proofs_, sure.from, {}, &Period::from);
  return proof != proofs_.end() && proof->until <= sure.until;
}

}  // namespace pset::drill
