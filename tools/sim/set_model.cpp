#include "sim/set_model.hpp"

#include <algorithm>

#include "directory/slot.hpp"
#include "sim/violation.hpp"

namespace pset::sim {

void SetModel::apply(const Change& change) {
  for (const Attached& attached : change.attached.rows()) attach(attached);
  for (const Departed& departed : change.departed) {
    for (const uint32_t process : expand(departed.processes)) live_.erase(ProcessId(process));
  }
  if (change.skip) skipped_ = std::max(skipped_, change.skip->beyond);
  if (change.skip) skipped_at_ = epoch_;
  if (!change.sets.empty()) epoch_ = epoch_.next();
  const bool repair = change.author == ProcessId() && change.outcomes.empty();
  for (const SetChange& set : change.sets) change_set(set, repair);
  for (const Met& met : change.met) meet(met);
  if (change.kept) keep(*change.kept);
  for (const Outcome& outcome : change.outcomes) settle(outcome.request, outcome.status);
  ended_ = ended_ || change.end;

  if (change.sets.empty() && change.departed.empty()) return;
  for (const auto& [name, versions] : sets_) {
    if (const SetVersion* set = current(name)) check_whole(name, *set);
  }
}

void SetModel::attach(const Attached& attached) {
  require(ever_attached_.insert(attached.process).second, "process id {} is used twice",
          attached.process.value);
  live_[attached.process] = attached.node;
  settle(attached.request, PSET_OK);
}

void SetModel::settle(RequestId request, pset_status status) {
  require(fates_.try_emplace(request, Fate{status, epoch_}).second, "request {:x} is applied twice",
          request.value);
}

const SetModel::Fate* SetModel::fate(RequestId request) const {
  const auto found = fates_.find(request);
  return found == fates_.end() ? nullptr : &found->second;
}

void SetModel::change_set(const SetChange& change, bool repair) {
  const auto& [name, version] = change.set;
  const SetVersion* current_set = current(name);
  const List before = current_set ? current_set->members : List();
  const auto parents = current_set && !change.whole ? current_set->parents : change.parents;
  std::vector<SetVersion>& versions = sets_[name];
  if (current_set) versions.back().gone = epoch_;
  if (change.deleted) return;
  const Version last = last_version(name);
  const bool skips = skipped_at_ && (versions.empty() || versions.back().made <= *skipped_at_);
  require(skips ? version > std::max(last, skipped_) : version == last.next(),
          "{}@{} follows version {}", name, version.value, last.value);

  List members = change.whole ? List() : before;
  for (const Splice& splice : change.splices) {
    require(splice.rank + splice.removed <= members.size(), "a splice is outside {}", name);
    List inserted = expand(splice.inserted);
    for (uint32_t& slot : inserted) slot = holder(slot).value;
    const auto place = members.begin() + splice.rank;
    members.insert(members.erase(place, place + splice.removed), inserted.begin(), inserted.end());
  }
  if (repair && parents.empty() && members.size() == before.size()) {
    for (size_t rank = 0; rank < before.size(); ++rank) {
      require(members[rank] == before[rank] || !live(ProcessId(before[rank])),
              "a repair of {} moved the survivor at rank {}", name, rank);
    }
  }
  versions.push_back({.number = version,
                      .members = std::move(members),
                      .made = epoch_,
                      .repair = change.repair,
                      .parents = parents});
}

void SetModel::meet(const Met& met) {
  const auto& [name, version] = met.set;
  require(current(name) && version == last_version(name),
          "a meeting held on {}@{}, which was superseded", name, version.value);
  SetVersion& set = sets_[name].back();
  require(met.meeting == set.meetings.size() + 1, "meeting {} of {}@{} follows meeting {}",
          met.meeting, name, version.value, set.meetings.size());
  require(std::ranges::count(set.members, PSET_VACANT) == 0,
          "a meeting held on {}@{}, which has a vacant rank", name, version.value);
  const int64_t kept = values(name).empty() ? PSET_NO_VALUE : values(name).back();
  require(met.value != PSET_NO_VALUE || kept == PSET_NO_VALUE,
          "a meeting on {}@{} forgot the value {}", name, version.value, kept);
  set.meetings.push_back({epoch_, met.value, kept});
  values_[name].push_back(met.value);
}

void SetModel::keep(const Keep& kept) {
  const auto& [name, version] = kept.set;
  require(current(name) && version == last_version(name),
          "a value was kept for {}@{}, which was superseded", name, version.value);
  values_[name].push_back(kept.value);
  sets_[name].back().last_commit = kept.value;
}

std::span<const int64_t> SetModel::values(const std::string& name) const {
  const auto found = values_.find(name);
  return found == values_.end() ? std::span<const int64_t>() : found->second;
}

// No view shows half a repair: no set holds the dead, and each union matches its parents.
void SetModel::check_whole(const std::string& name, const SetVersion& set) const {
  List present = set.members;
  std::erase(present, PSET_VACANT);
  for (const uint32_t member : present) {
    require(live(ProcessId(member)), "{} holds process {}, which is not in the job", name, member);
  }
  require(std::set(present.begin(), present.end()).size() == present.size(),
          "{} holds a process twice", name);
  if (set.parents.empty()) return;

  List expected;
  std::set<uint32_t> seen{PSET_VACANT};
  for (const std::string& parent_name : set.parents) {
    const SetVersion* parent = current(parent_name);
    require(parent, "the union {} has lost its parent {}", name, parent_name);
    require(parent->made <= set.made, "the union {} is older than its parent", name);
    for (const uint32_t member : parent->members) {
      if (seen.insert(member).second) expected.push_back(member);
    }
  }
  require(present == expected, "the union {} does not match its parents", name);
}

const SetModel::SetVersion& SetModel::committed(const SetName& set) const {
  require(set.version.value >= 1 && set.version <= last_version(set.name),
          "{}@{} was shown, but is not committed", set.name, set.version.value);
  require(!was_skipped(set), "{}@{} was shown, but was skipped", set.name, set.version.value);
  return *std::ranges::lower_bound(sets_.at(set.name), set.version, {}, &SetVersion::number);
}

bool SetModel::was_skipped(const SetName& set) const {
  return set.version < last_version(set.name) &&
         !std::ranges::binary_search(sets_.at(set.name), set.version, {}, &SetVersion::number);
}

const SetModel::SetVersion* SetModel::current(const std::string& name) const {
  const auto found = sets_.find(name);
  if (found == sets_.end() || found->second.empty()) return nullptr;
  const SetVersion& last = found->second.back();
  return last.gone > epoch_ ? &last : nullptr;
}

Version SetModel::last_version(const std::string& name) const {
  const auto found = sets_.find(name);
  return found == sets_.end() || found->second.empty() ? Version() : found->second.back().number;
}

void SetModel::check(const Set& set) const {
  const SetVersion& truth = committed(set.id);
  require(expand(set.members.runs()) == truth.members && set.epoch == truth.made,
          "two lists for {}@{}", set.id.name, set.id.version.value);
}

void SetModel::check(const View& view) const {
  const Epoch epoch = view.epoch();
  require(epoch <= epoch_, "epoch {} was shown, but is not committed", epoch.value);
  for (const auto& [name, versions] : sets_) {
    const auto later = std::ranges::upper_bound(versions, epoch, {}, &SetVersion::made);
    const bool exists = later != versions.begin() && std::prev(later)->gone > epoch;
    const Version expected = exists ? std::prev(later)->number : Version();
    const SetPointer set = view.find(name);
    require((set ? set->id.version : Version()) == expected, "a view of epoch {} lacks {}@{}",
            epoch.value, name, expected.value);
    if (set) check(*set);
  }
}

}  // namespace pset::sim
