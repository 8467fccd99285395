// The witnesses' testimony at the coordinator, and whose death it shows.
#pragma once

#include <map>

#include "agreement/patience.hpp"
#include "detector/silence.hpp"
#include "detector/testimony.hpp"

namespace pset {

class Evidence {
 public:
  // Both must outlive it.
  Evidence(const Silence& silence, Patience& patience) : silence_(silence), patience_(patience) {}

  // The last coordinator's last beat found all but the `late` alive, and the next was due at `due`.
  void inherit(const Bitmap& late, Time due) {
    was_late_ = late;
    alive_until_ = due;
  }
  void add(Time now, const Testimony& testimony);

  struct Findings {
    Bitmap dead;
    Bitmap suspects;                // silent to some witness, but not yet shown dead
    Time beat_after = Time::min();  // some verdict lacks only a quorum for a beat from then on
  };
  // A node is dead if one witness has counted the whole wait for a kernel, two more find it silent
  // now, and neither its daemon nor its kernel has been heard by anyone for as long. A beat from
  // beyond the ride-through must have found a quorum: the witnesses may be cut off with this
  // daemon.
  [[nodiscard]] Findings weigh(Time now, const Bitmap& roster);

 private:
  struct Word {
    Duration silent{};
    Time at;
  };
  struct File {
    std::map<NodeId, Word> words;  // by witness
    Time alive_at = Time::min();
  };

  void forget_old(Time now);
  [[nodiscard]] Time began(NodeId node, const File& file, Time unheard_since) const;

  const Silence& silence_;
  Patience& patience_;
  std::map<NodeId, File> files_;
  Bitmap was_late_;
  Time alive_until_ = Time::min();
};

}  // namespace pset
