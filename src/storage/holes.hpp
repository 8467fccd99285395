// The archive's blocks that are known to be damaged, and the patches that have come for them.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "storage/stored_archive.hpp"

namespace pset {

class Holes {
 public:
  void add(const StoredArchive::Block& block);
  [[nodiscard]] bool contains(const StoredArchive::Block& block) const {
    return lacking_.contains(block.last) || patches_.contains(block.last);
  }
  [[nodiscard]] size_t count() const { return lacking_.size() + patches_.size(); }
  // The last index of each.
  [[nodiscard]] std::vector<Index> ends() const;

  // The bounds of one that has no patch, unless those at hand are enough for one write.
  [[nodiscard]] std::optional<Stretch> wanted() const;
  // It has those bounds.
  void supply(const Stretch& patch);
  [[nodiscard]] std::vector<Stretch> patches() const;
  // These are on the disk.
  void close(const std::vector<Stretch>& patches);

 private:
  // Both by the block's last index.
  std::map<Index, Index> lacking_;  // the index before the block
  std::map<Index, Stretch> patches_;
  size_t patch_bytes_ = 0;
};

}  // namespace pset
