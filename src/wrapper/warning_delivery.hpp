// The warnings that one rank is owed. Each waits until its recipient has a handler of its own.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "local/rank_report.hpp"

namespace pset::launch {

constexpr std::string_view kWithheldWarning =
    "a warning is held back, since its handler also takes crashes and may end the process; to send "
    "it all the same, give --warn-wrapper";

class Warnings {
 public:
  void owe(int warning) { recipients_[warning] = 0; }
  // Until this is called with 0, give() takes a process that is ready to have had that warning.
  void assume_sent(int warning) { sent_ = warning; }
  // A process has turned out to be the program, so it is owed what went to another.
  void owe_again(pid_t program);
  [[nodiscard]] bool has_given(int warning) const;
  // Some warning has found no recipient but a handler that may only be meant for crashes.
  [[nodiscard]] bool has_withheld() const { return has_withheld_; }

  void hear(pid_t sender, const Report& report);
  // The program's present handlers may be a static MPI's, which look like its own. So a warning
  // that goes to one is owed again when the program replaces it.
  void doubt_handlers() { doubtful_ = {kWarnings.begin(), kWarnings.end()}; }
  // Gives what is owed to each of `processes` that is ready for it. With `or_below`, the children
  // of one that is not are tried. `catch_up` must pass all reports that have come to hear().
  void give(const std::vector<pid_t>& processes, bool or_below,
            const std::function<void()>& catch_up);

 private:
  std::map<int, pid_t> recipients_;                         // 0 while it is owed
  std::map<std::pair<pid_t, int>, Report::Kind> handlers_;  // the last report for each warning
  std::set<int> doubtful_;
  int sent_ = 0;
  bool has_withheld_ = false;
};

}  // namespace pset::launch
