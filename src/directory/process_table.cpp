#include "directory/process_table.hpp"

#include <algorithm>
#include <utility>

namespace pset {

static_assert(kMaxProcesses <= 1U << 22, "a row holds its group in 22 bits");

Result<> ProcessTable::check_free(ProcessId id) const {
  if (id.value != 0 && id.value <= kMaxProcesses && is_unused(id)) [[likely]]
    return {};
  return fail(PSET_BAD_ARGUMENT, "the process id {} is not free", id.value);
}

Result<> ProcessTable::attach(const Cohort& cohort) {
  const uint32_t node = cohort.node.value;
  if (node >= kMaxNodes) return fail(PSET_BAD_ARGUMENT, "there is no node {}", node);
  for (uint32_t member = 0; member < cohort.count; ++member) {
    if (Result<> free = check_free(cohort.process(member)); !free) return free;
  }
  if (node >= chains_.size()) chains_.resize(node + 1);
  Chain& chain = chains_[node];
  const bool joins = chain.first != kNoGroup && groups_[chain.first].live > 0 &&
                     groups_[chain.first].cohort.absorb(cohort);
  if (!joins) groups_.push_back({cohort, std::exchange(chain.first, groups_.size())});

  const Row fresh{cohort.spare ? State::kSpare : State::kWorker, chain.first};
  for (uint32_t member = 0; member < cohort.count; ++member) rows_[cohort.process(member)] = fresh;
  highest_ = std::max(highest_, cohort.process(cohort.count - 1));
  groups_[chain.first].live += cohort.count;
  chain.live += cohort.count;
  live_count_ += cohort.count;
  if (cohort.spare) spare_count_ += cohort.count;
  return {};
}

Result<> ProcessTable::depart(ProcessId id, Cause cause) {
  if (!is_live(id)) {
    if (cause != Cause::kNeverCame)
      return fail(PSET_BAD_ARGUMENT, "process {} departs but is not in the job", id.value);
    return check_free(id).map([&] {
      highest_ = std::max(highest_, id);
      rows_[id] = Row{State::kNeverCame, 0, cause};
    });
  }
  Row& gone = rows_[id];
  if (gone.state == State::kSpare) --spare_count_;
  --live_count_;
  gone.state = State::kDeparted;
  gone.cause = cause;
  Group& group = groups_[gone.group];
  Chain& chain = chains_[group.cohort.node.value];
  --chain.live;
  if (--group.live == 0 && ++chain.dead_groups > chain.live) unlink_dead(chain);
  return {};
}

Result<> ProcessTable::enlist(ProcessId spare) {
  if (!is_spare(spare)) return fail(PSET_BAD_ARGUMENT, "process {} is not a spare", spare.value);
  rows_[spare].state = State::kWorker;
  --spare_count_;
  return {};
}

void ProcessTable::unlink_dead(Chain& chain) {
  for (uint32_t* link = &chain.first; *link != kNoGroup;) {
    Group& linked = groups_[*link];
    if (linked.live > 0) {
      link = &linked.next;
    } else {
      *link = linked.next;
    }
  }
  chain.dead_groups = 0;
}

std::optional<ProcessRecord> ProcessTable::find(ProcessId id) const {
  const Row found = row(id);
  if (found.state == State::kUnused || found.state == State::kNeverCame) return std::nullopt;
  const Cohort& cohort = groups_[found.group].cohort;
  return ProcessRecord{cohort.node, cohort.label_of(id), found.live(),
                       found.state == State::kSpare};
}

std::vector<ProcessId> ProcessTable::live_on(NodeId node) const {
  std::vector<ProcessId> ids;
  if (live_count_on(node) == 0) return ids;
  for (uint32_t group = chains_[node.value].first; group != kNoGroup; group = groups_[group].next) {
    const Cohort& cohort = groups_[group].cohort;
    for (uint32_t member = 0; member < cohort.count; ++member) {
      if (is_live(cohort.process(member))) ids.push_back(cohort.process(member));
    }
  }
  std::ranges::sort(ids);
  return ids;
}

uint32_t ProcessTable::live_count_on(NodeId node) const {
  return node.value < chains_.size() ? chains_[node.value].live : 0;
}

}  // namespace pset
