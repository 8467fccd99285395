// Repairs and meetings are worked out on runs. These check them against twins that go rank by rank.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>
#include <set>

#include "job.hpp"
#include "planning/diff.hpp"

namespace pset::test {
namespace {

// Expands every list, mends it, merges every union anew, and compares the lists. It takes only the
// choice of spares from the change.
class NaiveRepair {
 public:
  NaiveRepair(const View& before, const Directory& after, const Change& change)
      : before_(before), after_(after) {
    for (const auto [spare, predecessor, followers] : change.enlisted) {
      for (uint32_t step = 0; step <= followers; ++step) {
        heirs_[predecessor.value + step] = spare.value + step;
      }
    }
  }

  // Without digests.
  std::vector<SetChange> versions() {
    std::vector<SetChange> changes;
    for (const SetPointer& set : before_.sets()) {
      const auto [slots, changed] = mended(*set);
      if (changed) changes.push_back(describe(*set, slots));
    }
    return changes;
  }

 private:
  std::pair<Slots, bool> mended(const Set& set) {
    if (!set.parents.empty()) return merged(set);
    Slots slots;
    for (const Slot slot : set.members.slots()) {
      if (after_.processes().is_live(holder(slot))) {
        slots.push_back(slot);
      } else if (set.repair != PSET_REPAIR_SHRINK) {
        const auto heir = heirs_.find(owner(slot).value);
        slots.push_back(heir == heirs_.end() ? vacancy_of(owner(slot)) : heir->second);
      }
    }
    return {slots, slots != set.members.slots()};
  }

  std::pair<Slots, bool> merged(const Set& set) {
    std::pair<Slots, bool> all;
    std::vector<uint8_t> seen(after_.processes().highest().value + 1);
    for (const std::string& parent : set.parents) {
      const auto [slots, changed] = mended(*before_.find(parent));
      all.second |= changed;
      for (const Slot slot : slots) {
        if (std::exchange(seen[owner(slot).value], 1) == 0) all.first.push_back(slot);
      }
    }
    return all;
  }

  [[nodiscard]] SetChange describe(const Set& set, const Slots& slots) const {
    SetChange change{.set = {set.id.name, set.id.version.next()},
                     .previous = set.index,
                     .repair = set.repair,
                     .epoch = before_.epoch().next()};
    change.whole = is_due_whole(change.set.version, set.members.tree().run_count());
    change.splices = diff(change.whole ? Slots() : set.members.slots(), slots);
    if (change.splices.size() >= 256) {
      const std::vector<Splice> list = diff({}, slots);
      change.whole = encode(SetChange{.splices = list}).size() < encode(change).size();
      if (change.whole) change.splices = list;
    }
    if (!change.whole) change.excerpt = excerpt_for(change, set.members, Members(to_runs(slots)));
    if (auto& excerpt = change.excerpt) {
      excerpt->slots = to_runs(std::span(slots).subspan(excerpt->rank, length(excerpt->slots)));
    }
    if (change.whole || (change.excerpt && change.excerpt->rank == 0)) change.parents = set.parents;
    return change;
  }

  const View& before_;
  const Directory& after_;
  std::map<uint32_t, Slot> heirs_;
};

// Sets that overlap, made of blocks, stripes, falling runs and shuffles, and unions of them.
class Tangle {
 public:
  explicit Tangle(uint64_t seed) : random_(seed), ranks_(below(4) == 0 ? 2400 : 10 + below(300)) {
    for (uint32_t set = 0; set < kSets; ++set) {
      const std::string name = fmt::format("s{}", set);
      const uint32_t first = below(set + 1);
      const Edit made =
          set < 3
              ? create(name, any_list(), below(3) == 0 ? PSET_REPAIR_SHRINK : PSET_REPAIR_REPLACE)
              : combine(EditKind::kUnion, name, {nth(first % set), nth((first + 1) % set)});
      RC_ASSERT(job.publish({made}).status == PSET_OK);
    }
  }

  uint32_t below(size_t limit) { return random_() % limit; }
  SetName any_set() { return nth(below(kSets)); }

  Run any_run() {
    const auto step = static_cast<int32_t>(below(2) == 0 ? 1 : 1 + below(below(2) == 0 ? 4 : 90));
    const uint32_t first = 1 + below(ranks_);
    const Run rising{first, 1 + below((ranks_ - first) / step + 1), step};
    return below(4) == 0 ? Run{rising.at(rising.count - 1), rising.count, -step} : rising;
  }

  void strike() {
    const uint32_t choice = below(40);
    if (choice < 6) {
      for (uint32_t left = 1 + below(8); left > 0; --left) job.send(Attach{.spare = true});
      return job.pass(3s);
    }
    Ids victims(choice == 6 ? ranks_ / 6 : 1 + below(3));
    for (uint32_t& id : victims) id = 1 + below(job.directory.processes().highest().value);
    if (choice < 10 && choice != 6) victims = expand({{victims[0], 1 + below(ranks_ / 10)}});
    job.kill(victims, below(10) == 0 ? Cause::kLeft : Cause::kNodeSilent);
  }

 private:
  static constexpr uint32_t kSets = 6;

  [[nodiscard]] SetName nth(uint32_t set) const { return job.current(fmt::format("s{}", set)); }

  Ids any_list() {
    Ids ids;
    std::set<uint32_t> seen;
    for (uint32_t left = 1 + below(8); left > 0; --left) {
      std::ranges::copy_if(expand({any_run()}), std::back_inserter(ids),
                           [&](uint32_t id) { return seen.insert(id).second; });
    }
    if (below(3) == 0) std::shuffle(ids.begin(), ids.end(), random_);
    return ids;
  }

  std::mt19937_64 random_;
  uint32_t ranks_;

 public:
  Job job{R"(set = [{name = "first", ranks = "0"}])", ranks_};
};

void compare_every_repair(uint64_t seed) {
  Tangle tangle(seed);
  Job& job = tangle.job;
  View before = job.view();
  job.after_each_change = [&](const Change& change) {
    Change made{.sets = change.sets};
    for (SetChange& version : made.sets) version.digest = 0;
    RC_ASSERT(encode(made) ==
              encode(Change{.sets = NaiveRepair(before, job.directory, change).versions()}));
    before = job.view();
  };
  for (int strikes = 0; strikes < 120; ++strikes) tangle.strike();
}

RC_GTEST_PROP(NaiveTwin, MakesTheSameVersionsInEveryRepair, (uint64_t seed)) {
  compare_every_repair(seed);
}

TEST(NaiveTwin, AgreesWhereSplicesAndTheWholeListTakeAboutTheSameBytes) {
  EXPECT_NO_THROW(compare_every_repair(881313277));
}

StuckMeeting naive_description(const Set& set, const std::set<uint32_t>& arrived) {
  StuckMeeting stuck{set.id, 1};
  bool full = false;
  const Ids ids = ids_of(set);
  for (uint32_t rank = 0; rank < ids.size(); ++rank) {
    if (arrived.contains(ids[rank])) continue;
    ++stuck.missing_count;
    if (!full) append(stuck.missing_ranks, rank);
    if (stuck.missing_ranks.size() <= 32) continue;
    stuck.missing_ranks.pop_back();
    full = true;
  }
  return stuck;
}

RC_GTEST_PROP(NaiveTwin, MissesTheSameRanksAtAMeeting, (uint64_t seed)) {
  Tangle tangle(seed);
  Job& job = tangle.job;
  for (uint32_t strikes = tangle.below(6); strikes > 0; --strikes) tangle.strike();
  const SetPointer set = job.view().find(tangle.any_set().name);
  Ids members = ids_of(*set);
  std::erase(members, 0);
  RC_PRE(!members.empty());

  std::vector<Runs> arrivals{{{members[0], 3, 0}}};
  while (arrivals.size() < 10) arrivals.push_back({tangle.any_run(), tangle.any_run()});
  // Nodes to which ranks were dealt in turn, and ids that no process can have.
  arrivals.push_back({{1, 9, 70}, {2, 9, 70}, {3, 9, 70}, {4, 8, 70}, {UINT32_MAX - 4, 5}});
  arrivals.push_back(to_runs(members));
  std::set<uint32_t> arrived;
  for (const Runs& runs : arrivals) {
    job.planner->arrive({set->id, 1, runs}, job.now);
    job.pass(1s);
    for_each_number(runs, [&](uint32_t id) { arrived.insert(id); });
    const StuckMeeting expected = naive_description(*set, arrived);
    RC_ASSERT(job.met.size() == (expected.missing_count == 0 ? 1U : 0U));
    if (expected.missing_count == 0) break;
    RC_ASSERT(encode(job.planner->stuck_meetings(job.now).at(0)) == encode(expected));
  }
}

}  // namespace
}  // namespace pset::test
