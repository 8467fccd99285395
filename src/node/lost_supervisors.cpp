#include "node/lost_supervisors.hpp"

#include <algorithm>

#include "directory/wholeness.hpp"

namespace pset {
namespace {

bool is_flushing(const Directory& directory, NodeId node) {
  return directory.job_status().flushing().test(node) &&
         std::ranges::any_of(directory.worlds(), [](const auto& world) {
           return !world.second.flush.is_settled(Occasion::kEnd);
         });
}

}  // namespace

std::vector<NodeId> LostSupervisors::find(Time now, const Directory& directory,
                                          const Bitmap& voters, const Bitmap& missing) {
  std::vector<NodeId> lost;
  std::erase_if(missing_since_, [&](const auto& item) { return !missing.test(item.first); });
  (directory.job_status().awaited() - (voters - missing)).for_each([&](NodeId node) {
    Time& since = missing_since_.try_emplace(node, now).first->second;
    if (directory.held()) since = now;
    const bool matters = may_hold_results(directory, node) || is_flushing(directory, node);
    if (!voters.test(node) || !matters || now - since >= kPatience) lost.push_back(node);
  });
  return lost;
}

}  // namespace pset
