// `pset recover`, on the daemon that the operator asks.
//
// The operator vouches for the incarnations that answer now. An incarnation forgets nothing while
// it runs, so a majority of them can't lose a later commit, however late the word arrives. One that
// starts later is never covered: a poll's replies are used only at the operator's next word.
#pragma once

#include <deque>
#include <map>

#include "agreement/quorum.hpp"

namespace pset {

class Recovery {
 public:
  // The operator's word. It vouches for nobody until a majority has answered, and no new daemon for
  // `quiet`. Nor does it while a daemon without a vote has the best log, which the election would
  // pass over. For the same reason the word's `last` is no worse than any such log.
  [[nodiscard]] Vouch next(Time now, Duration quiet, const Bitmap& voters);
  // Takes the tally so far of one of this daemon's Vouch waves.
  void count(Time now, const Tally& tally);

  // Those without a vote, if one of them has the best log.
  [[nodiscard]] Bitmap holders() const;
  // How many have answered in the attempt that is under way, if there is one.
  [[nodiscard]] uint32_t answered(Time now) const;

 private:
  struct Poll {
    std::map<NodeId, Incarnation> voters;
    Bitmap voteless;
    LogPosition best;
    LogPosition best_voteless;
  };

  std::deque<Poll> polls_;  // the replies between two words, oldest first
  Bitmap answered_;         // ever, in this attempt
  Time asked_at_{};
  Time grew_at_{};
};

}  // namespace pset
