#include "directory/process_table.hpp"

#include <algorithm>

namespace pset {

static_assert(kMaxProcesses <= 1U << 22, "a row holds its group in 22 bits");
static_assert(kMaxNodes - 1 <= UINT16_MAX, "a group holds its node in 16 bits");

bool ProcessTable::Group::join(const Group& other) {
  const ProcessId lowest = std::min(first, other.first);
  const uint32_t width =
      std::max(first.value + span, other.first.value + other.span) - lowest.value;
  const bool alike = launch == other.launch && rank_less_id == other.rank_less_id;
  if (!alike || live == 0 || width > UINT8_MAX) return false;
  first = lowest;
  span = width;
  live += other.live;
  return true;
}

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
  const Group group{.first = cohort.first,
                    .launch = cohort.label.launch,
                    .rank_less_id = cohort.label.rank - cohort.first.value,
                    .next = chain.first,
                    .node = static_cast<uint16_t>(node),
                    .span = cohort.count,
                    .live = cohort.count};
  if (chain.first == kNoGroup || !groups_[chain.first].join(group)) {
    chain.first = groups_.size();
    groups_.push_back(group);
  }

  const Row fresh{cohort.spare ? State::kSpare : State::kWorker, chain.first};
  for (uint32_t member = 0; member < cohort.count; ++member) rows_[cohort.process(member)] = fresh;
  highest_ = std::max(highest_, cohort.process(cohort.count - 1));
  chain.live += cohort.count;
  live_count_ += cohort.count;
  if (cohort.spare) spare_count_ += cohort.count;
  return {};
}

Result<> ProcessTable::depart(ProcessId id, Cause cause) {
  if (cause > kLastCause) return fail(PSET_BAD_ARGUMENT, "a departure has an unknown cause");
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
  Chain& chain = chains_[group.node];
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
  const Group& group = groups_[found.group];
  return ProcessRecord{NodeId(group.node),
                       {group.launch, group.rank_less_id + id.value},
                       found.live(),
                       found.state == State::kSpare};
}

std::vector<ProcessId> ProcessTable::live_on(NodeId node) const {
  std::vector<ProcessId> ids;
  if (live_count_on(node) == 0) return ids;
  for (uint32_t group = chains_[node.value].first; group != kNoGroup; group = groups_[group].next) {
    const ProcessId end(groups_[group].first.value + groups_[group].span);
    for (ProcessId id = groups_[group].first; id != end; id = id.next()) {
      if (is_live(id) && row(id).group == group) ids.push_back(id);
    }
  }
  std::ranges::sort(ids);
  return ids;
}

std::vector<ProcessId> ProcessTable::spares() const {
  std::vector<ProcessId> ids;
  for (ProcessId id(1); ids.size() < spare_count_; id = id.next()) {
    if (is_spare(id)) ids.push_back(id);
  }
  return ids;
}

uint32_t ProcessTable::live_count_on(NodeId node) const {
  return node.value < chains_.size() ? chains_[node.value].live : 0;
}

}  // namespace pset
