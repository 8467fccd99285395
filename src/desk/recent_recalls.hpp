// The old versions that were last read from the log, encoded. A node's processes tend to want the
// same ones, and each costs a walk through the log.
#pragma once

#include <list>
#include <map>
#include <string>

#include "directory/request.hpp"

namespace pset {

class RecentRecalls {
 public:
  // Null if it is not kept. Valid until the next keep().
  [[nodiscard]] const std::string* find(const SetName& set);
  // It must not be kept yet. Those that have gone unused for longest make room.
  void keep(const SetName& set, std::string encoded);

 private:
  using Kept = std::list<std::pair<SetName, std::string>>;

  Kept kept_;  // the last used first
  std::map<SetName, Kept::iterator> places_;
  size_t bytes_ = 0;
};

}  // namespace pset
