#include "history/history.hpp"

#include <map>

namespace pset::drill {
namespace {

bool all_below(const std::vector<uint32_t>& numbers, size_t bound) {
  return std::ranges::all_of(numbers, [&](uint32_t number) { return number < bound; });
}

bool fits(const Job& job, const Job& /*same*/) {
  const uint64_t slots = uint64_t{job.all_nodes} * job.cluster.processes_per_node;
  for (size_t set = 0; set < job.sets.size(); ++set) {
    if (!all_below(job.sets[set].parents, set)) return false;
  }
  return slots > 0 && slots <= kMaxProcesses && !job.sets.empty() &&
         job.cluster.first_nodes() <= job.all_nodes && all_below(job.groups, job.sets.size());
}

bool fits(const Job& job, const Call& call) {
  return uint64_t{call.slot} + call.count <= job.slots() && call.set < job.sets.size() &&
         call.begin <= call.end;
}

bool fits(const Job& job, const SetSeen& seen) {
  return seen.set < job.sets.size() && std::ranges::all_of(seen.members, &Run::valid) &&
         length(seen.members) <= kMaxProcesses;
}

bool fits(const Job& job, const ViewSeen& seen) {
  return seen.versions.empty() || seen.versions.size() == job.sets.size();
}

bool fits(const Job& job, const Proposal& proposal) {
  return std::ranges::all_of(proposal.edits,
                             [&](const ProposedEdit& edit) { return edit.set < job.sets.size(); });
}

bool fits(const Job& job, const Fault& fault) {
  const size_t bound = fault.kind <= FaultKind::kProcessFrozen ? job.slots() : job.all_nodes;
  return all_below(fault.targets, bound) && all_below(fault.others, bound);
}

template <class Record>
bool fits(const Job& /*job*/, const Record& /*names_nothing*/) {
  return true;
}

}  // namespace

Result<> History::arrange() {
  if (!fits(job, job)) return fail(PSET_BAD_ARGUMENT, "the history has no valid job record");
  size_t misfits = 0;
  for_each([&](const auto& record) { misfits += fits(job, record) ? 0 : 1; });
  if (misfits > 0) {
    return fail(PSET_BAD_ARGUMENT, "{} records of the history do not fit its job", misfits);
  }

  std::ranges::stable_sort(calls, {}, &Call::end);
  std::ranges::stable_sort(strikes, {}, &Strike::time);
  std::ranges::stable_sort(samples, {}, &Sample::time);
  std::map<uint64_t, Fault> last;
  for (Fault& fault : faults) {
    const auto known = last.find(fault.id);
    if (known == last.end() || fault.until <= known->second.until) last[fault.id] = fault;
  }
  faults.clear();
  for (auto& [id, fault] : last) faults.push_back(std::move(fault));
  return {};
}

}  // namespace pset::drill
