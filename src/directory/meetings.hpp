// Who has come to each open meeting. A new coordinator starts with none: daemons repeat arrivals.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "directory/id_set.hpp"
#include "directory/view.hpp"

namespace pset {

class Meetings {
 public:
  // Ignores an arrival for any meeting but the next one on a current version, and non-members.
  void arrive(const Arrival& arrival, const View& view, Time now);
  // Call it when the set gets a new version or is deleted.
  void cancel(const std::string& name) { open_.erase(name); }

  [[nodiscard]] bool any_complete() const { return !complete_.empty(); }
  // Closes the meetings to which everyone has come.
  [[nodiscard]] std::vector<Met> take_complete();
  [[nodiscard]] std::vector<StuckMeeting> stuck(Time now) const;

 private:
  struct Open {
    Open(SetPointer version, uint64_t number);
    [[nodiscard]] StuckMeeting describe() const;

    SetPointer set;
    uint64_t meeting;
    Time opened = kNever;  // by the first member to come
    IdSet members;
    IdSet arrived;
    uint32_t missing;  // vacant ranks count, so it never falls to 0 while there is one
    int64_t value = PSET_NO_VALUE;
  };

  std::map<std::string, Open> open_;
  std::vector<std::string> complete_;  // some may have been cancelled since
};

}  // namespace pset
