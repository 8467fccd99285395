#include "plan/placement.hpp"

#include <algorithm>
#include <iterator>
#include <map>

#include "plan/plan.hpp"
#include "plan/random.hpp"

namespace pset::drill {
namespace {

using Slots = std::vector<uint32_t>;

// The first slots of `left`, up to the node boundary that is nearest to `wanted`. If no boundary
// leaves `kept` slots for later sets, a node is split.
Slots take_block(const Slots& left, size_t wanted, size_t kept, uint32_t per_node) {
  const auto distance = [&](size_t count) {
    return std::max(count, wanted) - std::min(count, wanted);
  };
  std::optional<size_t> best;
  for (size_t count = 1; count + kept <= left.size(); ++count) {
    const bool boundary =
        count == left.size() || left[count] / per_node != left[count - 1] / per_node;
    if (boundary && (!best || distance(count) <= distance(*best))) best = count;
  }
  return {left.begin(), left.begin() + static_cast<ptrdiff_t>(best.value_or(wanted))};
}

// The lowest free slot of every node, then the next, and so on.
Slots take_stripes(Slots left, size_t wanted, uint32_t per_node) {
  std::map<uint32_t, uint32_t> depth;
  std::map<uint32_t, uint32_t> seen_on_node;
  for (const uint32_t slot : left) depth[slot] = seen_on_node[slot / per_node]++;
  std::ranges::stable_sort(left, {}, [&](uint32_t slot) { return depth[slot]; });
  left.resize(wanted);
  return left;
}

}  // namespace

Result<std::vector<Slots>> place_sets(const Scenario& scenario) {
  const uint32_t per_node = scenario.cluster.processes_per_node;
  const Slots working = sequence(0, scenario.cluster.working_processes());
  size_t later = std::ranges::count(scenario.sets, SetKind::kShare, &SetSpec::kind);
  if (later > working.size()) {
    return fail(PSET_BAD_ARGUMENT, "{} working processes are too few for {} sets with a share",
                working.size(), later);
  }

  std::vector<Slots> members;
  Slots left = working;
  double shared_out = 0;
  for (const SetSpec& set : scenario.sets) {
    Random random = Random(scenario.seed).stream("set", members.size());
    Slots& slots = members.emplace_back();
    if (set.kind == SetKind::kSample) slots = random.sample(working, set.sample);
    if (set.kind == SetKind::kShare) {
      // Aiming at the running total keeps rounding errors from adding up.
      shared_out += set.share;
      --later;
      const int64_t due = std::llround(shared_out * static_cast<double>(working.size())) -
                          (std::ssize(working) - std::ssize(left));
      const size_t wanted = std::clamp<int64_t>(due, 1, left.size() - later);
      slots = set.placement == Placement::kBlock     ? take_block(left, wanted, later, per_node)
              : set.placement == Placement::kStriped ? take_stripes(left, wanted, per_node)
                                                     : random.sample(left, wanted);
    }
    std::ranges::sort(slots);
    if (set.kind == SetKind::kShare) {
      std::erase_if(left, [&](uint32_t slot) { return std::ranges::binary_search(slots, slot); });
    }
  }
  return members;
}

}  // namespace pset::drill
