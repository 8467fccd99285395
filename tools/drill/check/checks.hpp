// The promises that processes can observe, checked against a history. Pure: no clock, no I/O.
#pragma once

#include "check/evidence.hpp"

namespace pset::drill {

struct Violation {
  std::string promise;  // a fixed word; docs/drill.md lists them
  std::string detail;
};

class Findings {
 public:
  // Keeps the first few for each promise, and counts all.
  template <class... Arguments>
  void add(const std::string& promise, fmt::format_string<Arguments...> text,
           Arguments&&... arguments) {
    if (++counts_[promise] > kMostKept) return;
    kept_.push_back({promise, fmt::format(text, std::forward<Arguments>(arguments)...)});
  }

  [[nodiscard]] const std::vector<Violation>& kept() const { return kept_; }
  [[nodiscard]] const std::map<std::string, uint64_t>& counts() const { return counts_; }

 private:
  static constexpr uint64_t kMostKept = 10;
  std::vector<Violation> kept_;
  std::map<std::string, uint64_t> counts_;
};

constexpr const char* kFalseEviction = "false_eviction";

// One list for each version and one view for each epoch; no version reused or lost; no half repair.
void check_lists(const Evidence& evidence, Findings& findings);
// No process goes back; 'latest' is linearizable; a minority refuses in time.
void check_reads(const Evidence& evidence, Findings& findings);
// Connected processes catch up in time.
void check_catch_up(const Evidence& evidence, Findings& findings);
// One outcome, view, stamp and minimum for all, and only if all arrived; the job ends rebuilt.
void check_meetings(const Evidence& evidence, Findings& findings);
// A change is applied at most once, a success shows, and a conflict is real.
void check_publishes(const Evidence& evidence, Findings& findings);
// A survivor keeps its rank, and no rank stays vacant beside a spare.
void check_ranks(const Evidence& evidence, Findings& findings);
// Nobody is evicted without an excuse.
void check_evictions(const Evidence& evidence, Findings& findings);

// All of the above, and crashes.
[[nodiscard]] Findings check_promises(const Evidence& evidence);

}  // namespace pset::drill
