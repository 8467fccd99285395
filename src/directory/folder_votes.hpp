// Which --flush folder each node's launcher sees. A node without the shared mount finds an empty
// folder of the same name, and can't tell that from a first run by itself.
#pragma once

#include <map>
#include <string>

#include "base/bitmap.hpp"

namespace pset {

enum class FolderVerdict : uint8_t {
  kOpen,    // the launchers that have yet to report could decide it
  kShared,  // the node sees the job's folder, or has no mark to tell by
  kApart    // more nodes see another
};

class FolderVotes {
 public:
  // The mark is empty if the launcher could not read or make one. Older marks sort first.
  void note(NodeId node, const std::string& mark);
  // Null until the node has reported.
  [[nodiscard]] const std::string* mark_of(NodeId node) const;
  // Only the `voters` count, and `absent` more may yet come. Of two folders with as many votes, the
  // one with the older mark is the job's.
  [[nodiscard]] FolderVerdict verdict(NodeId node, const Bitmap& voters, size_t absent) const;

 private:
  std::map<std::string, Bitmap> nodes_by_mark_;

 public:
  PSET_ALL_FIELDS(nodes_by_mark_)
};

}  // namespace pset
