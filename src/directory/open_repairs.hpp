// The losses of members after which the survivors have not met. Nothing shows that anyone has done
// those members' work again, so a program's end with status 0 may lack results.
//
// Only sets that have met before count: a program that never meets on a set has its own ways.
#pragma once

#include <string>
#include <vector>

#include "directory/process_table.hpp"
#include "directory/view.hpp"

namespace pset {

class OpenRepairs {
 public:
  // Of processes that were in the same sets.
  struct Repair {
    std::vector<std::string> sets;     // that had met, and have lost a member
    std::vector<std::string> changed;  // all that held them
    Epoch epoch;
    bool only_shrank = false;
    std::vector<ProcessId> lost;  // 0 for those that were put out, which no exit excuses
    PSET_FIELDS(sets, changed, epoch, only_shrank, lost)
  };

  // A member fails or is put out in this entry, whose next epoch is then its repair.
  void note_loss(Index index, ProcessId member, Cause cause);
  // The repairs that this change is about to make.
  [[nodiscard]] std::vector<Repair> find_repairs(Index index, const Change& change,
                                                 const View& before);
  // `view` has the change already.
  void apply(const Change& change, std::vector<Repair> repairs, const View& view);

  // What takes the place of status 0, for that caller of pset_end. One who has seen a set shrink
  // needs no meeting to know that the work is done. A member whose task exited with 0 is not lost.
  [[nodiscard]] std::optional<End> loss(const EndCaller& caller, const Runs& unlogged = {}) const;

 private:
  // A repair's meeting. Offers can make one hold though nobody has heard of it.
  struct Mending {
    std::string set;
    Epoch epoch;
    std::optional<Runs> members;  // none if it needed an offer: then any caller must see it
    std::vector<ProcessId> lost;
    PSET_FIELDS(set, epoch, members, lost)
  };

  void open(std::vector<Repair> repairs, const Change& change, const View& view);
  void close(const Met& met, const View& view);

  std::vector<Repair> open_;
  Index lost_in_;
  std::vector<Death> lost_;  // in that entry
  std::vector<Mending> mendings_;
  RunTable<uint32_t> finished_;  // 1 for each process of a task that exited with 0

 public:
  PSET_ALL_FIELDS(open_, lost_in_, lost_, mendings_, finished_)
};

}  // namespace pset
