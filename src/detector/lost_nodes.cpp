#include "detector/lost_nodes.hpp"

#include <algorithm>

namespace pset {
namespace {

// Each look-up walks all sets for each of a node's processes. More nodes than this are one failure
// of the whole job.
constexpr uint32_t kMostLookedUp = 64;

}  // namespace

const std::set<std::string>& LostNodes::sets_on(NodeId node) {
  const auto [known, fresh] = sets_.try_emplace(node);
  if (fresh) known->second = job_.sets_on(node);
  return known->second;
}

LostNodes::Sorted LostNodes::sort(Time now, const Roster& roster, const Signs& signs) {
  std::erase_if(found_at_, [&](const auto& found) {
    return now >= found.second + settings_.burst_limit && !signs.dead.test(found.first);
  });
  signs.dead.for_each([&](NodeId node) { found_at_.try_emplace(node, now); });
  Sorted sorted;
  if (signs.dead.empty()) {
    sets_.clear();
    return sorted;
  }
  Bitmap expected = failing_with_racks(now, roster, signs.doubted, sorted.next_at);
  std::set<std::string_view> failing_racks;
  expected.for_each([&](NodeId node) { failing_racks.insert(roster.host(node).rack); });
  expected.merge(signs.suspects);
  if (!expected.empty() && expected.count() + signs.dead.count() > kMostLookedUp) return sorted;

  std::set<std::string_view> threatened;
  expected.for_each([&](NodeId node) {
    for (const std::string& set : sets_on(node)) threatened.insert(set);
  });
  const auto must_wait = [&](NodeId node) {
    if (expected.empty() || now >= found_at_.at(node) + settings_.burst_limit) return false;
    const auto is_threatened = [&](const std::string& set) { return threatened.contains(set); };
    return failing_racks.contains(roster.host(node).rack) || sets_on(node).empty() ||
           std::ranges::any_of(sets_on(node), is_threatened);
  };
  std::vector<NodeId> spares;
  signs.dead.for_each([&](NodeId node) {
    if (!must_wait(node)) return sorted.ready.push_back(node);
    if (sets_on(node).empty()) spares.push_back(node);
  });
  if (sorted.ready.empty()) return sorted;
  // A dead spare always goes along, or the repair might choose it.
  sorted.ready.insert(sorted.ready.end(), spares.begin(), spares.end());
  sets_.clear();
  return sorted;
}

// A rack loses power over seconds, which is further than witnesses see ahead. So from a rack's
// second death on, more are expected while any of its nodes is in doubt, and until it has been
// quiet: after only two, for half the time. Among deaths all over the job, those are chance.
Bitmap LostNodes::failing_with_racks(Time now, const Roster& roster, const Bitmap& doubted,
                                     Time& next_at) const {
  struct Toll {
    uint32_t deaths = 0;
    Time last = Time::min();
  };
  std::map<std::string_view, Toll> tolls;
  for (const auto& [node, time] : found_at_) {
    Toll& toll = tolls[roster.host(node).rack];
    ++toll.deaths;
    toll.last = std::max(toll.last, time);
  }
  std::erase_if(tolls, [&](const auto& toll) {
    const uint32_t deaths = toll.second.deaths;
    return toll.first.empty() || deaths < 2 || 2 * deaths <= found_at_.size();
  });
  Bitmap failing;
  if (tolls.empty()) return failing;
  roster.voters().for_each([&](NodeId node) {
    const auto toll = tolls.find(roster.host(node).rack);
    if (toll == tolls.end() || found_at_.contains(node) || !job_.has_processes(node)) return;
    const auto [deaths, last] = toll->second;
    const Time quiet_at = last + settings_.burst_quiet / (deaths == 2 ? 2 : 1);
    if (now < quiet_at) next_at = std::min(next_at, quiet_at);
    if (now < quiet_at || doubted.test(node)) failing.set(node);
  });
  return failing;
}

}  // namespace pset
