// The job's launchers that take copies, and which of them a node's copies should go to.
#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "keep/settings.hpp"

namespace pset::keep {

// The launchers that have a slot or a rank in the job, as the log had them at one time.
struct Launchers {
  struct Launcher {
    Address address;
    std::string rack;
    bool is_drained = false;
  };

  // Each rack's stand together.
  std::vector<Launcher> ring;
  bool has_job_ended = false;

  [[nodiscard]] bool contains(Address address) const;
  // Those that may take the copies of `self` from outside its world, the best first. Another rack
  // counts most, and then that one is a `present` holder. Otherwise each node begins half way
  // round the ring, so that no two begin with the same launcher.
  //
  // A world of several nodes `has_buddies` of its own. It gets only launchers in other racks, and
  // none if those are under a third of the job, since they would be swamped.
  [[nodiscard]] std::vector<Address> holders_for(const Launcher& self, bool has_buddies,
                                                 const std::set<Address>& present) const;
};

// One for each node, so that its worlds share their questions to the daemon. Any thread may call.
class LauncherCache {
 public:
  // It asks the daemon if the last answer is older than `most_age`. Null if there has been none.
  [[nodiscard]] std::shared_ptr<const Launchers> get(const Settings& settings, Duration most_age);

 private:
  std::mutex mutex_;
  std::shared_ptr<const Launchers> last_;
  Time asked_;
};

}  // namespace pset::keep
