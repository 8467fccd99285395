// Random jobs, with every change checked against plain vectors and maps.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>
#include <set>

#include "job.hpp"

namespace pset::test {
namespace {

// Rebuilds the sets from the log with no tree, and checks what must hold after each change.
class Twin {
 public:
  void follow(const Change& change, const Job& job) {
    for (const Attached& attached : change.attached.rows()) {
      RC_ASSERT(ever_attached_.insert(attached.process.value).second);
      live_.insert(attached.process.value);
      if (attached.spare) spares_.insert(attached.process.value);
    }
    for (const Departed& departed : change.departed) {
      for (const uint32_t id : expand(departed.processes)) {
        live_.erase(id);
        spares_.erase(id);
      }
    }
    std::map<ProcessId, ProcessId> successors;
    for (auto [spare, predecessor, followers] : change.enlisted) {
      for (uint32_t pair = 0; pair <= followers; ++pair, ++spare.value, ++predecessor.value) {
        RC_ASSERT(spares_.erase(spare.value) == 1U);
        if (predecessor != ProcessId()) RC_ASSERT(successors.emplace(predecessor, spare).second);
      }
    }
    const std::map<std::string, Slots> before = lists_;
    for (const SetChange& changed : change.sets) follow(changed, job);
    for (const SetPointer& set : job.view().sets()) {
      check(*set);
      const auto old = before.find(set->id.name);
      check_digest(*set, old == before.end() ? nullptr : &old->second);
      if (change.outcomes.empty() && old != before.end())
        check_repair(*set, old->second, successors);
    }
    RC_ASSERT(job.view().sets().size() == lists_.size());
    RC_ASSERT(job.directory.live_count() == live_.size());
    RC_ASSERT(job.directory.spare_count() == spares_.size());
    for (const Met& met : change.met) check_meeting(met, job);
  }

  std::map<SetName, std::string> versions;                          // each one encoded
  std::map<std::pair<SetName, uint64_t>, std::set<Slot>> arrivals;  // by meeting

 private:
  void follow(const SetChange& change, const Job& job) {
    const std::string& name = change.set.name;
    if (change.deleted || change.whole) lists_.erase(name);
    if (change.deleted) return;
    Slots& list = lists_[name];
    for (const auto& [rank, removed, inserted] : change.splices) {
      const Slots slots = expand(inserted);
      list.insert(list.erase(list.begin() + rank, list.begin() + rank + removed), slots.begin(),
                  slots.end());
    }
    RC_ASSERT(versions.emplace(change.set, encode_set(*job.view().find(name))).second);
  }

  void check(const Set& set) const {
    const Slots& list = lists_.at(set.id.name);
    RC_ASSERT(set.members.slots() == list);
    RC_ASSERT(std::set(list.begin(), list.end()).size() == list.size());
    for (const Slot slot : list) {
      RC_ASSERT(live_.contains(owner(slot).value) != is_vacant(slot));
      RC_ASSERT(!spares_.contains(slot));
      RC_ASSERT(set.repair != PSET_REPAIR_SHRINK || !is_vacant(slot));
    }
    if (set.parents.empty()) return;
    Slots merged;
    for (const std::string& parent : set.parents) {
      for (const Slot slot : lists_.at(parent)) {
        if (std::ranges::count(merged, slot) == 0) merged.push_back(slot);
      }
    }
    RC_ASSERT(list == merged);
  }

  // A digest stays while its list does, and no two lists ever share one.
  void check_digest(const Set& set, const Slots* before) {
    const uint64_t last = std::exchange(digests_[set.id.name], set.digest);
    if (before == nullptr) {
      RC_ASSERT(set.digest == digest_of(ids_of(set)));
    } else if (*before == lists_.at(set.id.name)) {
      RC_ASSERT(set.digest == last);
    }
    RC_ASSERT(digested_.try_emplace(set.digest, ids_of(set)).first->second == ids_of(set));
  }

  // Survivors stay, and each of the dead has one fate in all sets.
  void check_repair(const Set& set, const Slots& before,
                    const std::map<ProcessId, ProcessId>& successors) const {
    if (!set.parents.empty()) return;
    Slots expected;
    for (const Slot slot : before) {
      const auto successor = successors.find(owner(slot));
      if (live_.contains(slot)) {
        expected.push_back(slot);
      } else if (set.repair != PSET_REPAIR_SHRINK) {
        expected.push_back(successor == successors.end() ? vacancy_of(owner(slot))
                                                         : successor->second.value);
      }
    }
    RC_ASSERT(lists_.at(set.id.name) == expected);
  }

  void check_meeting(const Met& met, const Job& job) {
    RC_ASSERT(job.current(met.set.name) == met.set);
    const std::set<Slot>& arrived = arrivals[{met.set, met.meeting}];
    for (const Slot slot : lists_.at(met.set.name)) RC_ASSERT(arrived.contains(slot));
    arrivals.erase({met.set, met.meeting});
  }

  std::map<std::string, Slots> lists_;
  std::map<std::string, uint64_t> digests_;
  std::map<uint64_t, Ids> digested_;
  std::set<uint32_t> ever_attached_;
  std::set<uint32_t> live_;
  std::set<uint32_t> spares_;
};

constexpr std::string_view kLayout = R"(
  meeting_limit = "90s"
  spares = "20-25"
  set = [{name = "s0", ranks = "0-9"}, {name = "s1", ranks = "17-5:3", on_failure = "shrink"},
         {name = "s2", ranks = "8-15", same_launch = true}, {name = "s3", union = ["s1", "s0"]},
         {name = "s4", union = ["s2", "s3", "s0"]}])";

class Chaos {
 public:
  explicit Chaos(uint64_t seed) : random_(seed) {
    job.after_each_change = [this](const Change& change) {
      twin.follow(change, job);
      RC_ASSERT(client.apply(job.applied(), change).has_value());
    };
    for (uint32_t rank = 0; rank < 26; ++rank) {
      if (below(15) > 0) send(Attach{.label = {0, rank}});
    }
  }

  void act() {
    const uint32_t choice = below(100);
    if (choice < 3) return send_damaged();
    if (choice < 25) return static_cast<void>(job.step());
    if (choice < 55) return send(Publish{{any_edit()}});
    if (choice < 60) return send(Publish{{any_edit(), any_edit()}});
    if (choice < 68)
      return send(Attach{{below(2), below(30)},
                         "",
                         below(4) == 0,
                         below(4) == 0 ? any_process() : ProcessId(),
                         BootId(below(3)),
                         Family(below(8) / 6)});
    if (choice < 75) return job.planner->evict({any_process(), static_cast<Cause>(below(12))});
    if (choice < 76) return job.planner->evict_node(NodeId(below(kNodes)), Cause::kNodeSilent);
    if (choice < 77) return send(Leave{});
    if (choice < 78) return send(Drain{NodeId(below(kNodes)), below(2) == 0, below(2) == 0});
    if (choice < 83) return send(Renew{any_set()});
    if (choice < 91) return arrive();
    if (choice < 95) return job.planner->submit(sent_[below(sent_.size())]);
    if (choice < 97) return job.pass(std::chrono::seconds(below(100)));
    if (choice < 98) return job.elect();
    client = View::from_snapshot(client.snapshot()).value();
  }

  Job job{kLayout};
  Twin twin;
  View client;

 private:
  static constexpr uint32_t kNodes = 20;

  uint32_t below(size_t limit) { return random_() % limit; }
  ProcessId any_process() {
    return ProcessId(below(job.directory.processes().highest().value + 2));
  }
  std::string any_name() { return fmt::format("s{}", below(9)); }
  SetName any_set() { return job.current(any_name()); }

  void send(Job::Action action) {
    const uint32_t author = below(2) == 0 ? any_process().value : 0;
    sent_.push_back(job.send(std::move(action), author, below(kNodes)));
  }

  // An earlier request with a few bytes changed, if it still decodes and leaves the job running.
  void send_damaged() {
    std::string bytes = encode(sent_[below(sent_.size())].action);
    for (uint32_t left = below(3) + 1; left > 0; --left) {
      bytes[below(bytes.size())] = static_cast<char>(random_());
    }
    const Result<Job::Action> action = decode<Job::Action>(bytes);
    if (action && !std::holds_alternative<End>(*action)) send(*action);
  }

  Edit any_edit() {
    const auto kind = static_cast<EditKind>(below(8));
    Ids members(kind == EditKind::kReplace ? 1 : below(3) + 1);
    for (uint32_t& id : members) id = below(10) == 0 ? PSET_ANY_SPARE : any_process().value;
    if (kind == EditKind::kDelete) return edit(kind, any_set());
    if (kind != EditKind::kCreate && kind < EditKind::kUnion) {
      return edit(kind, any_set(), members, below(5));
    }
    Edit made = kind == EditKind::kCreate ? create(any_name(), members)
                                          : combine(kind, any_name(), {any_set(), any_set()});
    made.repair = static_cast<pset_repair>(below(3));
    return made;
  }

  void arrive() {
    const SetPointer set = job.view().find(any_name());
    if (!set) return;
    Ids ids = ids_of(*set);
    std::erase_if(ids, [&](uint32_t /*id*/) { return below(10) == 0; });
    const uint64_t meeting = job.view().meetings(set->id.name) + (below(5) == 0 ? below(3) : 1);
    twin.arrivals[{set->id, meeting}].insert(ids.begin(), ids.end());
    job.arrive(set->id, meeting, ids);
  }

  std::mt19937_64 random_;
  std::vector<Request> sent_;
};

RC_GTEST_PROP(RandomJob, KeepsEveryRule, (uint64_t seed)) {
  Chaos chaos(seed);
  for (int action = 0; action < 1000; ++action) chaos.act();
  Job& job = chaos.job;
  job.settle();
  RC_ASSERT(!job.step());
  RC_ASSERT(chaos.client.sets().size() == job.view().sets().size());
  for (const SetPointer& set : job.view().sets()) {
    RC_ASSERT(chaos.client.find(set->id.name)->members.slots() == set->members.slots());
    RC_ASSERT(chaos.client.meetings(set->id.name) == job.view().meetings(set->id.name));
  }
  for (const auto& [id, outcome] : job.outcomes) {
    RC_ASSERT(job.outcomes.count(id) + job.attached.count(id) == 1U);
  }
  for (const auto& [name, encoded] : chaos.twin.versions) {
    RC_ASSERT(encode_set(*job.history(name).value()) == encoded);
  }
}

}  // namespace
}  // namespace pset::test
