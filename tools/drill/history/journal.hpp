// One OS process's part of the history: a mapped file that it appends to with no system call. What
// has been added survives SIGKILL.
#pragma once

#include <variant>

#include "history/history.hpp"
#include "rig/mapping.hpp"

namespace pset::drill {

class Journal {
 public:
  // Every record but a call, which is written as it lies in memory.
  using Note = std::variant<Job, SetSeen, ViewSeen, Proposal, Fault, Strike, Sample, Usage, Crash,
                            LoggedRepair>;

  explicit Journal(const std::filesystem::path& file);

  // Lengthens the previous record instead, if it is the same call of the slot before, in this
  // batch.
  void add(const Call& call);
  void add(const Note& note);
  // Keeps later calls apart from earlier ones, so that a record's times stay close to each call's.
  void end_batch() { open_call_ = nullptr; }
  // Touches the next few pages now, so that the calls to come cause no page fault.
  void prepare();

 private:
  char* append(uint32_t kind, std::string_view bytes);

  Mapping file_;
  size_t used_ = 0;
  Call* open_call_ = nullptr;
};

// Adds the records of every journal in a folder to `history`.
[[nodiscard]] Result<> read_journals(const std::filesystem::path& folder, History& history);

}  // namespace pset::drill
