// The losses of members after which the survivors have not met. Nothing shows that anyone has done
// those members' work again, so a program's end with status 0 may lack results.
//
// Only sets that have met before count: a program that never meets on a set has its own ways.
#pragma once

#include <string>
#include <vector>

#include "directory/view.hpp"

namespace pset {

class OpenRepairs {
 public:
  // A member fails or is put out in this entry, whose next epoch is then its repair.
  void note_loss(Index index) { lost_in_ = index; }
  // `view` has the change already.
  void apply(Index index, const Change& change, const View& view);

  // What takes the place of status 0, for a caller that has been given nothing after `seen`. One
  // who has seen a set shrink needs no meeting to know that the work is done.
  [[nodiscard]] std::optional<End> loss(Epoch seen) const;

 private:
  struct Repair {
    std::vector<std::string> sets;
    Epoch epoch;
    bool only_shrank = false;
    PSET_FIELDS(sets, epoch, only_shrank)
  };

  void open(const Change& change, const View& view);
  void close(const std::string& met, const View& view);

  std::vector<Repair> open_;
  Index lost_in_;

 public:
  PSET_ALL_FIELDS(open_, lost_in_)
};

}  // namespace pset
