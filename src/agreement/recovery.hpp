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
  // `quiet`.
  [[nodiscard]] Vouch next(Time now, Duration quiet, const Bitmap& voters);
  // Takes the tally so far of one of this daemon's Vouch waves.
  void count(Time now, const Tally& tally);

 private:
  using Poll = std::map<NodeId, Incarnation>;

  std::deque<Poll> polls_;  // the replies between two words, oldest first
  Bitmap answered_;         // ever, in this attempt
  Time asked_at_{};
  Time grew_at_{};
};

}  // namespace pset
