// The signs of progress that one node can see: pset_progress(), output, and a file's changes.
#pragma once

#include "launch/environment/progress_file.hpp"
#include "launch/policy/options.hpp"
#include "launch/stdio/output.hpp"
#include "local/mapping.hpp"

namespace pset::launch {

class ProgressSigns {
 public:
  struct LastCall {
    size_t position = 0;  // of the rank, among the node's
    Time time;
  };

  // Puts its memory in the plan, and what ranks need in `plan.exported`. Each world has signs
  // and a plan of its own, so a rank's mark is found by its position among that world's.
  [[nodiscard]] static Result<ProgressSigns> open(Plan& plan);

  // Before the world's ranks start, or in place once they have met.
  void begin(const World& world);
  // Whether there was any since the last call. Rank 0's node watches the file, and all nodes do if
  // the world `may_lack_watcher`, since it has lost a node that had finished.
  [[nodiscard]] bool take(Time now, const Output& output, bool may_lack_watcher);
  // The oldest, of the ranks that have called pset_progress().
  [[nodiscard]] std::optional<LastCall> first_to_stop() const;
  // As in RankEntry.
  [[nodiscard]] bool is_at_work(size_t position) const;

 private:
  struct Memory {
    Descriptor file;
    Mapping mapping;

    [[nodiscard]] static Result<Memory> create(const char* name, size_t bytes);
  };

  ProgressSigns(Watch watch, Memory marks, Memory board)
      : watch_(std::move(watch)), marks_(std::move(marks)), board_(std::move(board)) {}
  [[nodiscard]] ProgressMarks& marks() { return marks_.mapping.as<ProgressMarks>(); }

  Watch watch_;
  Memory marks_;
  Memory board_;
  std::vector<int64_t> seen_marks_;
  uint64_t seen_bytes_ = 0;
  bool watches_file_ = false;
  ProgressFile file_{watch_.progress_file};
};

}  // namespace pset::launch
