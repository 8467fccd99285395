// The coordinator's view of whether the whole job is starting, so that every node is busy.
// Log::slowness() says what follows from that.
#pragma once

#include "directory/directory.hpp"

namespace pset {

class LaunchWatch {
 public:
  // A launch begins, or goes on.
  void renew(Time now);
  // Takes each batch as it is planned. A crowd of attaches renews the launch. Only a meeting of
  // most of the job shows that its work is done before kLaunchLasts: a lull does not.
  void note(Time now, const Batch& batch, const Directory& directory);
  // `stragglers`: some nodes are late and not judged. They prolong a launch, and never revive one.
  void tick(Time now, bool stragglers);

  [[nodiscard]] bool is_on() const { return on_; }

 private:
  bool on_ = false;
  bool has_met_ = false;
  Time limit_at_{};
};

}  // namespace pset
