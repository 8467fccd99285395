#include "planning/dead_ports.hpp"

#include <set>
#include <utility>

namespace pset {
namespace {

// A node whose ranks have finished reports nothing, and so says nothing of the network.
Bitmap working_nodes_of(const WorldState& world, const Directory& directory) {
  Bitmap nodes;
  const SetPointer set = directory.view().find(world.set.name);
  if (!set) return nodes;
  for_each_number(set->members.runs(), [&](uint32_t member) {
    if (const auto process = directory.process(ProcessId(member))) nodes.set(process->node);
  });
  return nodes - world.finished;
}

}  // namespace

Result<> DeadPorts::report(NodeId node, Time now, const Judge& judge) {
  if (now >= round_ends_at_) {
    if (now >= round_ends_at_ + kRound) this_round_ = {};  // a whole round has had no report
    verdict_.reset();
    if (!this_round_.empty() && this_round_ == last_round_) verdict_ = judge(this_round_);
    last_round_ = std::exchange(this_round_, {});
    round_ends_at_ = now + kRound;
  }
  this_round_.set(node);
  if (!last_round_.test(node)) verdict_.reset();  // the outage is wider than was judged
  return verdict_ ? *verdict_ : fail(PSET_NOT_FOUND, "there is no verdict yet");
}

Result<> check_isolated(const Bitmap& nodes, const Directory& directory) {
  std::set<const WorldRecord*> worlds;
  nodes.for_each([&](NodeId node) {
    for (const WorldRecord* world : directory.worlds_on(node)) worlds.insert(world);
  });
  bool is_compared = false;
  for (const WorldRecord* world : worlds) {
    const Bitmap all = working_nodes_of(world->state, directory);
    if (all.count() < 2) continue;
    if (2 * (all & nodes).count() > all.count())
      return fail(PSET_CONFLICT, "most of a world's nodes have lost a port");
    is_compared = true;
  }
  if (!is_compared) return fail(PSET_CONFLICT, "no other node shows that the network works");
  return {};
}

}  // namespace pset
