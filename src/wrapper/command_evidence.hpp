// A 0 needs evidence. Where no process has called MPI_Init or loaded libpset, nothing shows which
// command was the program, so every command of the wrapper must be seen to succeed.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "local/rank_report.hpp"
#include "os/spawn.hpp"

namespace pset::launch {

// Says how a command has failed, for a report that tells of that. It is empty for any other.
[[nodiscard]] std::string failure_in(const Report& report);
// Likewise for an exit. `name` may be empty.
[[nodiscard]] std::string failure_of(std::string_view name, const Exit& exit);

// What is known of the commands of one task, or of one node's ranks.
class CommandEvidence {
 public:
  // Takes every report, in the order of arrival.
  void hear(pid_t sender, const Report& report);
  // Takes the exit of a first process, after all of that process's reports.
  void note_first_exit(const Exit& exit);
  // Takes the exit of a command that has outlived its wrapper.
  void note_orphans_exit(const Exit& exit);

  // The first thing that speaks against a 0, with advice for the user. It is empty if nothing does.
  [[nodiscard]] const std::string& gap() const { return gap_; }

 private:
  void note_unseen(std::string_view name);
  void note_gap(std::string_view what);
  void forget_the_gone();

  // The processes that have told of a child's end, and whether they were gone at the last look.
  std::map<pid_t, bool> tellers_;
  size_t kept_ = 0;  // by that look
  std::string gap_;
};

}  // namespace pset::launch
