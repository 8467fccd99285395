// When a job has recovered from a fault: once every set that lost a process is whole again, and for
// each lost process one of its sets has met since, and so has each that was meeting regularly.
#pragma once

#include <functional>
#include <list>
#include <set>
#include <string>
#include <vector>

#include "directory/wholeness.hpp"

namespace pset::cli {

struct Recovery {
  enum class State : uint8_t {
    kNotNeeded,  // no set lost a member
    kRepaired,   // its sets are whole, and none of them has ever met
    kRecovered,
    kDeleted,  // one was deleted before all were whole
    kGivenUp,  // launchers ended one of many worlds for it
    kUnmet,    // its sets are whole, but have not met again
    kBroken,   // one has a vacancy, or no member
    kFatal     // launchers ended the job for it
  };
  State state = State::kNotNeeded;
  Duration taken{};  // with kRecovered
  [[nodiscard]] bool pending() const { return state >= State::kUnmet; }
};

[[nodiscard]] const char* to_text(Recovery::State state);

class Recoveries {
 public:
  // `is_damaged` tells of the current version of a set.
  explicit Recoveries(std::function<bool(const Set&)> is_damaged)
      : is_damaged_(std::move(is_damaged)) {}

  // Faults are numbered in the order of these calls. Each element of `losses` has the sets that
  // some of its processes were in. `before` is the view that the fault ended.
  void add_fault(Duration time, const std::set<std::vector<std::string>>& losses,
                 const View& before = {});
  // The fault was not recovered from after all.
  void note_fatal(size_t fault, Recovery::State state) { recoveries_[fault].state = state; }
  // Call it for every change, with the view after it.
  void advance(Duration time, const Change& change, const View& view);
  // By fault. If the program has `finished`, a set that never met again had no more need to.
  [[nodiscard]] std::vector<Recovery> finish(const View& view, bool finished = false) &&;

 private:
  struct Loss {
    size_t fault = 0;
    Duration since{};
    std::vector<std::string> sets;
    std::set<std::string> owed;  // those that were meeting regularly, and have not since
    bool met = false;
    bool repaired = false;  // its sets have been whole, whatever has struck them since
    bool deleted = false;   // one of them had been by then
  };

  [[nodiscard]] bool are_whole(const std::vector<std::string>& names, const View& view) const;

  std::function<bool(const Set&)> is_damaged_;
  std::vector<Recovery> recoveries_;
  std::list<Loss> open_;
  std::set<std::string> ever_met_;
};

}  // namespace pset::cli
