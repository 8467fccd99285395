#include "check/evidence.hpp"

#include <set>

#include "history/skips.hpp"

namespace pset::drill {
namespace {

// Those of `before` that `after` lacks.
std::vector<uint32_t> missing(const std::vector<uint32_t>& before, std::vector<uint32_t> after) {
  std::vector<uint32_t> moved;
  for (size_t rank = 0; rank < before.size(); ++rank) {
    const bool stays = rank < after.size() && after[rank] == before[rank];
    if (!stays && before[rank] != PSET_VACANT) moved.push_back(before[rank]);
  }
  if (!moved.empty()) std::ranges::sort(after);
  std::erase_if(moved, [&](uint32_t id) { return std::ranges::binary_search(after, id); });
  return moved;
}

}  // namespace

std::vector<uint32_t> KnownVersion::list() const {
  return members != nullptr ? expand(*members) : std::vector<uint32_t>{};
}

bool KnownVersion::is_whole() const {
  const std::vector<uint32_t> ids = list();
  return !ids.empty() && std::ranges::count(ids, PSET_VACANT) == 0;
}

bool Attempts::refused() const {
  return last != nullptr && (last->status == PSET_CONFLICT || last->status == PSET_BAD_ARGUMENT ||
                             last->status == PSET_NOT_FOUND ||
                             (last->status == PSET_NO_QUORUM && last->op == Op::kPublish));
}

Evidence::Evidence(const History& history)
    : history(history), job(history.job), timeline(history), versions(job.sets.size()) {
  for (const Proposal& proposal : history.proposals) proposals[proposal.id].proposal = &proposal;
  index_lists();
  index_calls();
  find_removals();
}

void Evidence::index_lists() {
  for (const SetSeen& seen : history.sets) {
    KnownVersion& known = versions[seen.set]
                              .try_emplace(seen.version, KnownVersion{seen.epoch, seen.digest})
                              .first->second;
    if (seen.listed && seen.digest == known.digest) known.members = &seen.members;
  }
  for (const ViewSeen& seen : history.views) {
    if (!seen.versions.empty()) views.try_emplace(seen.epoch, &seen);
  }
}

void Evidence::index_calls() {
  std::vector<Life*> current(job.slots());
  for (const Call& call : history.calls) {
    if (call.epoch > epoch_by(kForever)) advances_.push_back({call.end, call.epoch});
    if (call.is_meeting() && call.ok()) {
      meetings[{call.set, call.version, call.meeting}].push_back(&call);
    }
    if (const auto found = proposals.find(call.tag);
        call.is_publish() && found != proposals.end()) {
      found->second.last = &call;
    }
    for (uint32_t slot = call.slot; slot < call.slot_end(); ++slot) {
      Life*& life = current[slot];
      if (call.op == Op::kBirth) life = nullptr;
      if (call.op == Op::kAttach && call.ok()) {
        life =
            &lives.try_emplace(call.value + slot - call.slot, Life{slot, call.begin}).first->second;
      }
      if (life == nullptr) continue;
      if (call.op == Op::kLeave) life->left = std::min(life->left, call.end);
      if (call.status == PSET_EVICTED && life->left == kForever) {
        life->told_evicted = std::min(life->told_evicted, call.end);
      }
    }
  }
}

void Evidence::find_removals() {
  std::multimap<std::pair<uint32_t, uint64_t>, std::pair<const Attempts*, const ProposedEdit*>>
      swaps;
  for (const auto& [id, attempts] : proposals) {
    if (attempts.refused()) continue;
    for (const ProposedEdit& edit : attempts.proposal->edits) {
      swaps.insert({{edit.set, successor(edit.set, edit.version)}, {&attempts, &edit}});
    }
  }
  for (uint32_t set = 0; set < versions.size(); ++set) {
    if (job.sets[set].kind > SetKind::kSample) continue;
    uint64_t last = 0;
    for (auto& [version, known] : versions[set]) {
      const std::vector<uint32_t> after = known.list();
      std::set<uint32_t> swapped;
      for (auto [swap, end] = swaps.equal_range({set, version}); swap != end; ++swap) {
        const auto [attempts, edit] = swap->second;
        swapped.insert(edit->outgoing);
        const bool shows =
            edit->rank < after.size() && std::ranges::count(edit->incoming, after[edit->rank]) > 0;
        known.by_load |= !attempts->proposal->occurrence && (attempts->succeeded() || shows);
      }
      const KnownVersion* before = successor(set, last) == version ? find(set, last) : nullptr;
      last = version;
      if (before == nullptr || known.members == nullptr) continue;
      // The load's changes to a sample set can't be told from repairs if their record is lost.
      if (job.sets[set].kind == SetKind::kSample && !job.unrecorded.empty()) continue;
      for (const uint32_t id : missing(before->list(), after)) {
        if (!swapped.contains(id)) removals.push_back({id, set, known.epoch});
      }
    }
  }
  std::ranges::stable_sort(removals, {}, &Removal::epoch);
}

const KnownVersion* Evidence::find(uint32_t set, uint64_t version) const {
  const auto found = versions[set].find(version);
  return found == versions[set].end() ? nullptr : &found->second;
}

uint64_t Evidence::successor(uint32_t set, uint64_t version) const {
  const auto next = versions[set].upper_bound(version);
  const bool skips = next != versions[set].end() && next->first == first_in_row(next->first);
  return skips ? next->first : version + 1;
}

bool Evidence::is_skipped(uint32_t set, uint64_t version) const {
  const auto next = versions[set].lower_bound(version);
  return next != versions[set].end() && version < first_in_row(next->first);
}

uint64_t Evidence::version_at(uint32_t set, uint64_t epoch) const {
  const auto found = std::find_if(versions[set].rbegin(), versions[set].rend(),
                                  [&](const auto& entry) { return entry.second.epoch <= epoch; });
  return found == versions[set].rend() ? 0 : found->first;
}

uint64_t Evidence::epoch_by(Nanos time) const {
  const auto after = std::ranges::upper_bound(advances_, time, {}, &Advance::time);
  return after == advances_.begin() ? 0 : std::prev(after)->epoch;
}

Nanos Evidence::first_seen(uint64_t epoch) const {
  const auto found = std::ranges::lower_bound(advances_, epoch, {}, &Advance::epoch);
  return found == advances_.end() ? kForever : found->time;
}

std::span<const Call> Evidence::calls_ended_from(Nanos time) const {
  return {std::ranges::lower_bound(history.calls, time, {}, &Call::end), history.calls.end()};
}

const Life* Evidence::life(uint32_t id) const {
  const auto found = lives.find(id);
  return found == lives.end() ? nullptr : &found->second;
}

std::string Evidence::name(uint32_t set, uint64_t version) const {
  return fmt::format("{}@{}", job.sets[set].name, version);
}

std::string Evidence::when(Nanos time) const {
  return fmt::format("{:.3f} s", to_seconds(time - job.start));
}

}  // namespace pset::drill
