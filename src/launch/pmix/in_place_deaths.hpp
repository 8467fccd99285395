// Which ranks MPI must be told are dead: members of the launchers' set that the log has put out.
// A silent node closes no connection, so without that word its peers would wait for it for ever.
#pragma once

#include "directory/id_set.hpp"
#include "launch/policy/world.hpp"

namespace pset::launch {

class Deaths {
 public:
  // `block` must outlive it. Make it before `observer` has been given a view.
  Deaths(const World& block, pset_process& observer);

  // Call it with the observer's first view. Later members are found in the log.
  void note_members(const pset_view& view);
  // Other nodes' ranks that have gone since the last call.
  [[nodiscard]] std::vector<uint32_t> take();

 private:
  const World& block_;
  pset_process& observer_;
  IdSet members_;  // ever; a stranger's rank number is not MPI's
};

}  // namespace pset::launch
