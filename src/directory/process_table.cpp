#include "directory/process_table.hpp"

#include <algorithm>

namespace pset {

static_assert(kMaxNodes - 1 <= UINT16_MAX, "a row holds its node in 16 bits");

Result<> ProcessTable::claim(ProcessId id, const Row& fresh) {
  if (id.value == 0 || id.value > kMaxProcesses || !is_unused(id)) {
    return fail(PSET_BAD_ARGUMENT, "the process id {} is not free", id.value);
  }
  highest_ = std::max(highest_, id);
  rows_[id] = fresh;
  return {};
}

Result<> ProcessTable::attach(const Attached& attached) {
  const uint32_t node = attached.node.value;
  if (node >= kMaxNodes) return fail(PSET_BAD_ARGUMENT, "there is no node {}", node);
  if (node >= chains_.size()) chains_.resize(node + 1);
  Chain& chain = chains_[node];
  const Row fresh{attached.label, chain.first, static_cast<uint16_t>(node),
                  attached.spare ? State::kSpare : State::kWorker};
  if (Result<> claimed = claim(attached.process, fresh); !claimed) return claimed;
  chain.first = attached.process;
  ++chain.live;
  ++live_count_;
  if (attached.spare) ++spare_count_;
  return {};
}

Result<> ProcessTable::depart(ProcessId id, Cause cause) {
  if (!is_live(id)) {
    if (cause == Cause::kNeverCame) return claim(id, {.state = State::kNeverCame, .cause = cause});
    return fail(PSET_BAD_ARGUMENT, "process {} departs but is not in the job", id.value);
  }
  Row& gone = rows_[id];
  if (gone.state == State::kSpare) --spare_count_;
  --live_count_;
  gone.state = State::kDeparted;
  gone.cause = cause;
  Chain& chain = chains_[gone.node];
  if (++chain.dead > --chain.live) unlink_dead(chain);
  return {};
}

Result<> ProcessTable::enlist(ProcessId spare) {
  if (!is_spare(spare)) return fail(PSET_BAD_ARGUMENT, "process {} is not a spare", spare.value);
  rows_[spare].state = State::kWorker;
  --spare_count_;
  return {};
}

void ProcessTable::unlink_dead(Chain& chain) {
  for (ProcessId* link = &chain.first; link->value != 0;) {
    Row& linked = rows_[*link];
    if (linked.live()) {
      link = &linked.next;
    } else {
      *link = linked.next;
    }
  }
  chain.dead = 0;
}

std::optional<ProcessRecord> ProcessTable::find(ProcessId id) const {
  const Row found = row(id);
  if (found.state == State::kUnused || found.state == State::kNeverCame) return std::nullopt;
  return ProcessRecord{NodeId(found.node), found.label, found.live(), found.state == State::kSpare};
}

std::optional<Cause> ProcessTable::departure(ProcessId id) const {
  const Row found = row(id);
  if (found.state == State::kUnused || found.live()) return std::nullopt;
  return found.cause;
}

std::vector<ProcessId> ProcessTable::live_on(NodeId node) const {
  std::vector<ProcessId> ids;
  if (live_count_on(node) == 0) return ids;
  for (ProcessId id = chains_[node.value].first; id.value != 0; id = row(id).next) {
    if (is_live(id)) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

uint32_t ProcessTable::live_count_on(NodeId node) const {
  return node.value < chains_.size() ? chains_[node.value].live : 0;
}

}  // namespace pset
