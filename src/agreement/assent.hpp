// When a Vote or an Append may count assent, which a restart undoes.
//
// That is only in a wave that began after a majority had synced the same term or entry. Whatever
// contradicts a forgotten assent then has to get past that majority's disks.
#pragma once

#include "agreement/membership.hpp"

namespace pset {

class AssentGate {
 public:
  // Takes the tally so far of one of this daemon's waves. One that needs no disk passes as it is.
  [[nodiscard]] bool is_quorum(Time now, const Wave& wave, const Tally& tally,
                               const Membership& membership);

 private:
  LogPosition subject_;      // of the newest such wave
  Time synced_at_ = kNever;  // since then, assent is all that it lacks
};

}  // namespace pset
