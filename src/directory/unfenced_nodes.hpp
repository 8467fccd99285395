// The nodes whose old ranks may still write to shared files, by the log. `pset launch
// --fence-command` makes new ranks wait until there is none.
//
// A node is *unfenced* once an entry has ousted its ranks in a job that has such a command. It
// stays so until its launcher reports those ranks gone, it reboots, or the command has succeeded
// for it.
#pragma once

#include <map>

#include "directory/change.hpp"

namespace pset {

struct UnfencedNode {
  NodeId node;
  Index first;  // the entries that have ousted ranks which may still be there lie in this range
  Index last;
  bool is_lost = false;          // the job has given the node up, so no report is to be waited for
  bool is_being_fenced = false;  // a command may act on it at any moment, whatever it reports
  PSET_FIELDS(node, first, last, is_lost, is_being_fenced)
};

class UnfencedNodes {
 public:
  // Call it before the change's departures.
  void apply(Index index, const Change& change);
  void note_departure(NodeId node, Cause cause);

  [[nodiscard]] bool empty() const { return oustings_.empty(); }
  [[nodiscard]] std::optional<UnfencedNode> find(NodeId node) const;
  [[nodiscard]] std::vector<UnfencedNode> all() const;
  // The nodes whose last launcher had a --fence-command.
  [[nodiscard]] const Bitmap& fencers() const { return fencers_; }

 private:
  // As in UnfencedNode.
  struct Oustings {
    Index first;
    Index last;
    PSET_ALL_FIELDS(first, last)
  };

  void note_word(NodeId node, const NodesFenced& word);
  void note_launcher(NodeId node, bool fences);
  // The ranks that the entries after `after` and up to `through` have ousted can write no more.
  void settle(NodeId node, Index after, Index through);

  std::map<NodeId, Oustings> oustings_;
  Bitmap lost_;  // of those nodes
  Bitmap fencers_;
  Bitmap being_fenced_;  // of the nodes with oustings

 public:
  PSET_ALL_FIELDS(oustings_, lost_, fencers_, being_fenced_)
};

}  // namespace pset
