#include "directory/directory.hpp"

#include <algorithm>

#include "directory/commit_rows.hpp"
#include "directory/family.hpp"
#include "directory/inheritance.hpp"

namespace pset {
namespace {

template <class Value>
void assign(RunTable<Value>& table, const Runs& ids, const Value& value) {
  for (const Run& run : ids) {
    const uint32_t neighbours = run.stride == 1 ? run.count : 1;
    for (uint32_t position = 0; position < run.count; position += neighbours) {
      table.assign(ProcessId(run.at(position)), neighbours, value);
    }
  }
}

template <class Value>
Result<> note_shared(const std::vector<Shared<Value>>& groups, const Attachments& attached,
                     const ProcessTable& processes, RunTable<Value>& table) {
  const auto are_live = [&](const Run& ids) { return processes.are_live(ids); };
  for (const auto& [value, ids] : groups) {
    if (length(ids) > attached.size() || !std::ranges::all_of(ids, are_live)) {
      return fail(PSET_BAD_ARGUMENT, "an entry describes processes that did not attach");
    }
    assign(table, ids, value);
  }
  return {};
}

}  // namespace

Result<> Directory::apply(Index index, Duration time, const Change& change) {
  if (!change.commits.empty()) {
    Result<> done;
    for_each_commit(change,
                    [&](const Change& one) { done = done ? apply(index, time, one) : done; });
    return done;
  }
  if (!change.attached.empty() || !change.outcomes.empty()) last_outcome_ = index;
  if (change.hold) last_hold_ = index;
  note_losses(change, index);
  unfenced_.apply(index, change);
  auto repairs = open_repairs_.find_repairs(index, change, view_);
  const std::map<std::string, SetPointer> world_sets = world_sets_in(change);
  return (change.layout ? apply_layout(index, time, *change.layout) : Result<>())
      .and_then([&] { return apply_processes(change, time); })
      .and_then([&] { return apply_sets(change, index); })
      .map([&] { open_repairs_.apply(change, std::move(repairs), view_); })
      .map([&] { apply_values(change); })
      .and_then([&] { return apply_worlds(index, time, change, world_sets); })
      .and_then([&] { return apply_controls(change); });
}

// Launchers judge for themselves what the loss of a slot has cost.
void Directory::note_losses(const Change& change, Index index) {
  static const Family slots = family_named(kLaunchersFamily);
  for (const Departed& departed : change.departed) {
    if (departed.cause == Cause::kLeft || length(departed.processes) > kMaxProcesses) continue;
    for_each_number(departed.processes, [&](uint32_t number) {
      const ProcessId id(number);
      if (processes_.is_live(id) && !processes_.is_spare(id) && family_of(id) != slots)
        open_repairs_.note_loss(index, id, departed.cause);
    });
  }
}

Result<> Directory::apply_layout(Index index, Duration time, const Layout& whole) {
  if (Result<> checked = check_layout(whole); !checked) return checked;
  const Layout layout = remaining_layout(whole);
  layout_ = layout;
  layout_.worlds = std::vector<WorldTerms>();
  layout_.finished = std::vector<FinishedWorld>();
  worlds_.declare(index, time, layout);
  worlds_.inherit(whole.inherited);
  layout_ranks_ = named_ranks(layout);
  layout_sets_made_ = 0;
  for (const LayoutSet& set : layout.sets) {
    layout_names_.push_back(set.name);
    if (set.family) layout_families_[set.name] = family_named(*set.family);
  }
  return {};
}

Result<> Directory::apply_departed(const Departed& departed, Duration time) {
  for (const Run& run : departed.processes) {
    for (uint32_t position = 0; position < run.count; ++position) {
      const ProcessId id(run.at(position));
      const std::optional<ProcessRecord> record = processes_.find(id);
      if (Result<> done = processes_.depart(id, departed.cause); !done) return done;
      if (!record) continue;
      unfenced_.note_departure(record->node, departed.cause);
      if (departed.cause == Cause::kLeft && !record->spare) job_status_.note_leave(record->node);
      if (disbanded_ && departed.cause != Cause::kLeft) {
        disbanded_->lost |= disbanded_->summed ? outlived_sets_.get(id) != 0 : !record->spare;
      }
      // Launchers count a block's crashes themselves, and end the job rather than bar a rank.
      faults_.departed(id, *record, departed.cause, time,
                       /*may_bar=*/!is_in_block(id));
      const Family family = family_of(id);
      if (family != Family() && --family_sizes_[family] == 0) family_sizes_.erase(family);
    }
  }
  return {};
}

Result<> Directory::apply_enlisted(const Enlisted& enlisted, Duration time) {
  for (uint32_t step = 0; step <= enlisted.followers; ++step) {
    const ProcessId spare(enlisted.spare.value + step);
    const ProcessId predecessor(enlisted.predecessor.value + step);
    if (Result<> done = processes_.enlist(spare); !done) return done;
    faults_.enlisted(processes_.find(spare).value_or(ProcessRecord()).node, time);
    // Only the dead have successors, so no line of them is a circle.
    if (!processes_.departure(predecessor)) continue;
    faults_.succeeded(predecessor, spare);
    worlds_.note_succession(predecessor, spare);
    if (!layout_.sets.empty()) successors_[predecessor] = spare;
  }
  return {};
}

Result<> Directory::apply_processes(const Change& change, Duration time) {
  for (const Cohort& cohort : change.attached.cohorts()) {
    if (Result<> done = processes_.attach(cohort); !done) return done;
    if (!first_attach_time_) first_attach_time_ = time;
  }
  const auto is_starting = [&](NodeId node) { return blocks_.is_starting(node); };
  for (const Attached& row : change.attached.rows_on(is_starting)) {
    blocks_.note_attach(row.node, row.label);
  }
  Result<> noted = note_shared(change.boots, change.attached, processes_, boots_).and_then([&] {
    return note_shared(change.families, change.attached, processes_, families_);
  });
  if (noted && !change.latecomers.empty())
    noted = note_shared({{1U, change.latecomers}}, change.attached, processes_, latecomers_);
  if (!noted) return noted;
  for (const auto& [family, ids] : change.families) family_sizes_[family] += length(ids);
  for (const Departed& departed : change.departed) {
    if (Result<> done = apply_departed(departed, time); !done) return done;
  }
  for (const Enlisted& enlisted : change.enlisted) {
    if (Result<> done = apply_enlisted(enlisted, time); !done) return done;
  }
  for (const Run& run : change.released) {
    for (uint32_t position = 0; position < run.count; ++position) {
      if (Result<> done = processes_.release(ProcessId(run.at(position))); !done) return done;
    }
  }
  for (const Outcome& outcome : change.outcomes) {
    if (outcome.block) blocks_.grant(*outcome.block, layout_ranks_);
  }
  return {};
}

void Directory::note_last_members(const Change& change) {
  for (const SetChange& changed : change.sets) {
    const SetPointer set = changed.deleted ? view_.find(changed.set.name) : nullptr;
    if (set) assign(outlived_sets_, set->members.runs(), 1U);
  }
}

Result<> Directory::apply_sets(const Change& change, Index index) {
  if (change.disbanded && change.disbanded->summed) note_last_members(change);
  if (Result<> done = view_.apply(index, change); !done) return done;
  const auto may_orphan = [](const SetChange& set) { return set.deleted || !set.parents.empty(); };
  if (std::ranges::any_of(change.sets, may_orphan)) {
    if (Result<> checked = view_.check_unions(); !checked) return checked;
  }
  for (const SetChange& made : change.sets) {
    if (!made.deleted) history_.record(made.set, index);
    emptied_.erase(made.set.name);
  }
  for (const Emptied& set : change.emptied) emptied_[set.name] = set;
  if (change.disbanded) disbanded_ = change.disbanded;
  if (change.sets.empty() || layout_.sets.empty()) return {};
  for (; layout_sets_made_ < layout_.sets.size(); ++layout_sets_made_) {
    if (view_.last_version(layout_.sets[layout_sets_made_].name) == Version()) return {};
  }
  layout_.sets = std::vector<LayoutSet>();
  successors_.clear();
  slot_counts_.clear();
  return {};
}

void Directory::apply_values(const Change& change) {
  for (const SetChange& set : change.sets) {
    if (set.deleted && !change.values_stay) values_.erase(set.set.name);
  }
  for (const Met& met : change.met) {
    if (met.value != PSET_NO_VALUE) values_[met.set.name].last = met.value;
  }
  if (const auto& kept = change.kept)
    values_[kept->set.name] = {kept->value, kept->value, kept->set.version};
}

Result<> Directory::apply_controls(const Change& change) {
  if (change.end && !ended_) ended_ = change.end;
  if (change.status) job_status_.apply(*change.status);
  if (!change.enlisted.empty()) job_status_.note_enlistment(view_.epoch());
  if (change.hold) held_ = change.hold->held;
  for (const auto& [node, count] : change.slots) {
    if (!layout_.sets.empty()) slot_counts_[node] = count;
  }
  for (const auto& [address, node] : change.keepers) keepers_[node] = address;
  if (!change.drain) return {};
  const Drain& drain = *change.drain;
  if (drain.node.value >= kMaxNodes) {
    return fail(PSET_BAD_ARGUMENT, "there is no node {}", drain.node.value);
  }
  suspects_ = suspects_ - drain.nodes();
  if (drain.drained) {
    if (!drain.reason.empty()) suspects_.merge(drain.nodes());
    drained_.merge(drain.nodes());
  } else {
    drained_ = drained_ - drain.nodes();
  }
  return {};
}

int64_t Directory::kept_value(const std::string& name) const {
  const auto found = values_.find(name);
  return found == values_.end() ? PSET_NO_VALUE : found->second.last;
}

std::optional<int64_t> Directory::committed_value(const std::string& name) const {
  const auto found = values_.find(name);
  return found == values_.end() ? std::nullopt : found->second.committed;
}

std::optional<int64_t> Directory::committed_value(const SetName& set) const {
  const auto found = values_.find(set.name);
  const bool same = found != values_.end() && found->second.committed_in == set.version;
  return same ? found->second.committed : std::nullopt;
}

uint32_t Directory::live_count_of(Family family) const {
  if (family != Family()) return family_sizes_.contains(family) ? family_sizes_.at(family) : 0;
  uint32_t unnamed = live_count();
  for (const auto& [named, size] : family_sizes_) unnamed -= size;
  return unnamed;
}

const Emptied* Directory::emptied(const std::string& name) const {
  const auto found = emptied_.find(name);
  return found == emptied_.end() ? nullptr : &found->second;
}

std::optional<ProcessRecord> Directory::process(ProcessId id) const { return processes_.find(id); }

std::vector<ProcessId> Directory::live_processes_on(NodeId node) const {
  return processes_.live_on(node);
}

bool Directory::has_live_processes(NodeId node) const { return processes_.live_count_on(node) > 0; }

bool Directory::is_in_block(ProcessId id) const {
  const std::optional<ProcessRecord> record = process(id);
  return record && blocks_.holds(record->node, record->label);
}

Result<SetPointer> Directory::history(const SetName& set, const ReadBatch& read) const {
  return history_.find(set, view_, read);
}

ProcessId Directory::heir(ProcessId process) const {
  for (auto next = successors_.find(process); next != successors_.end();
       next = successors_.find(process)) {
    process = next->second;
  }
  return process;
}

}  // namespace pset
