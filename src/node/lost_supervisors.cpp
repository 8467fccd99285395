#include "node/lost_supervisors.hpp"

#include "directory/wholeness.hpp"

namespace pset {

std::vector<NodeId> LostSupervisors::find(Time now, const Directory& directory,
                                          const Bitmap& voters, const Bitmap& missing) {
  std::vector<NodeId> lost;
  std::erase_if(missing_since_, [&](const auto& item) { return !missing.test(item.first); });
  (directory.job_status().awaited() - (voters - missing)).for_each([&](NodeId node) {
    Time& since = missing_since_.try_emplace(node, now).first->second;
    if (directory.held()) since = now;
    const bool is_flushing = directory.job_status().flushing().test(node) && directory.owes_flush();
    const bool matters = may_hold_results(directory, node) || is_flushing;
    if (!voters.test(node) || !matters || now - since >= kPatience) lost.push_back(node);
  });
  return lost;
}

}  // namespace pset
