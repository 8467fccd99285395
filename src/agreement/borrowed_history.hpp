// Committed history that peers have lent to a daemon whose disk can't give it. It serves this
// node's readers alone, and never counts as the disk: it earns no vote, and is not passed on.
#pragma once

#include <list>
#include <map>
#include <optional>

#include "agreement/snapshot.hpp"

namespace pset {

class BorrowedHistory {
 public:
  struct Want {
    Index after;
    Index through;
  };

  // The first entry in that range; PSET_NOT_FOUND if the archive has none. With PSET_PENDING the
  // range is wanted. A reader must ask again after each flush, or it is forgotten.
  [[nodiscard]] Result<IndexedEntry> find(Want range);
  [[nodiscard]] bool has_wants() const { return !wants_.empty(); }
  // Readers take turns.
  [[nodiscard]] std::optional<Want> take_want();
  // False if it has that already.
  bool add(Stretch stretch);

 private:
  struct Loan {
    Stretch stretch;
    size_t bytes = 0;
    bool in_use = true;  // it has been read since the last one came
  };

  [[nodiscard]] std::list<Loan>::iterator covering(Index after);

  std::list<Loan> borrowed_;  // the last used is last
  size_t bytes_ = 0;
  std::map<Index, Index> wants_;
  Index taken_;
};

}  // namespace pset
