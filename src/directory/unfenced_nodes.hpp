// The lost nodes whose ranks may still write to shared files, by the log. `pset launch
// --fence-command` makes new ranks wait until there is none.
//
// A node is *unfenced* once an entry has ousted its ranks and the job has given up on the node,
// until either its launcher reports those ranks gone or a fence command has succeeded for it.
#pragma once

#include <map>

#include "directory/change.hpp"

namespace pset {

class UnfencedNodes {
 public:
  // Call it before the change's departures.
  void apply(Index index, const Change& change);
  void note_departure(NodeId node, Cause cause);

  [[nodiscard]] const Bitmap& nodes() const { return lost_; }
  // What to log once a command that starts now has fenced all of them.
  [[nodiscard]] NodesFenced due() const;

 private:
  // The entries that have ousted ranks which may still be there lie in this range.
  struct Oustings {
    Index first;
    Index last;
    PSET_ALL_FIELDS(first, last)
  };

  // The ranks that the entries after `after` and up to `through` have ousted can write no more.
  void settle(NodeId node, Index after, Index through);

  std::map<NodeId, Oustings> oustings_;
  Bitmap lost_;  // of those nodes

 public:
  PSET_ALL_FIELDS(oustings_, lost_)
};

}  // namespace pset
