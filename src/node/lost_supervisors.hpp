// The coordinator's choice of the nodes for which a provisional end waits no longer.
#pragma once

#include <map>
#include <vector>

#include "directory/directory.hpp"

namespace pset {

class LostSupervisors {
 public:
  // Giving a node up fails the job, and no repair waits for it. So this is far above the
  // ride-through. Time under a hold does not count.
  static constexpr Duration kPatience = std::chrono::seconds(10);

  // `missing` are the voters that don't answer.
  [[nodiscard]] std::vector<NodeId> find(Time now, const Directory& directory, const Bitmap& voters,
                                         const Bitmap& missing);

 private:
  std::map<NodeId, Time> missing_since_;
};

}  // namespace pset
