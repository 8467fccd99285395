// When a job has recovered from a fault: once every set that lost a process is whole again, and for
// each lost process one of its sets has met since.
#pragma once

#include <list>
#include <set>
#include <string>
#include <vector>

#include "directory/directory.hpp"

namespace pset::cli {

struct Recovery {
  enum class State : uint8_t {
    kNotNeeded,  // no set lost a member
    kRepaired,   // its sets are whole, and none of them has ever met
    kRecovered,
    kUnmet,   // its sets are whole, but have not met again
    kBroken,  // one has a vacancy, or no member
    kFatal    // launchers ended the job for it
  };
  State state = State::kNotNeeded;
  Duration taken{};  // with kRecovered: from the verdict
  [[nodiscard]] bool pending() const { return state >= State::kUnmet; }
};

[[nodiscard]] const char* to_text(Recovery::State state);

class Recoveries {
 public:
  // Faults are numbered in the order of these calls. Each element of `losses` has the sets that
  // some of its processes were in.
  void add_fault(Duration time, const std::set<std::vector<std::string>>& losses);
  // The fault was not recovered from after all.
  void note_fatal(size_t fault) { recoveries_[fault].state = Recovery::State::kFatal; }
  // Call it for every change, with the view after it.
  void advance(Duration time, const Change& change, const View& view);
  // By fault.
  [[nodiscard]] std::vector<Recovery> finish(const View& view) &&;

 private:
  struct Loss {
    size_t fault = 0;
    Duration since{};
    std::vector<std::string> sets;
    bool met = false;
  };

  std::vector<Recovery> recoveries_;
  std::list<Loss> open_;
  std::set<std::string> ever_met_;
};

}  // namespace pset::cli
