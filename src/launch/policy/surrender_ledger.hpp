// When a node may tell the job that its ousted ranks are gone.
//
// A surrender is the whole node's: it ends the wait for every rank there that some entries have
// ousted. One entry may oust several worlds, whose ranks die at different times. So no world
// surrenders by itself, and the node covers only entries that have ousted no rank which is left.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "directory/request.hpp"

namespace pset::launch {

class SurrenderLedger {
 public:
  // The world has ranks here, or is about to. No entry up to `index` has ousted any of them.
  void note_seated(const std::string& world, Index index) { seated_[world] = index; }
  // Its ranks will have no successors, and may take a grace to go.
  void note_ended(const std::string& world);
  void note_ranks_gone(const std::string& world);
  // Entries after `after` and up to `through` have ousted the ranks of a world that has none left.
  void owe(Index after, Index through);

  // Some rank is left that an entry up to `index` may have ousted, and that may get a successor.
  [[nodiscard]] bool needs_fence(Index index) const;
  // All that is owed, once, as soon as no other world's ranks stand against it.
  [[nodiscard]] std::optional<Surrender> take();

 private:
  std::map<std::string, Index> seated_;
  std::set<std::string> ended_;  // of those worlds
  std::optional<Surrender> owed_;
};

}  // namespace pset::launch
