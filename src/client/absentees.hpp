// Under a meeting limit, an arrival at an open meeting excuses its process from other meetings. But
// an arrival stands after its call has given up, and an offer needs no call at all. So the client
// names those who have such an arrival and have been in no meeting's call for the whole limit.
#pragma once

#include <map>

#include "client/calls.hpp"

namespace pset {

class Absentees {
 public:
  // Some attachment may now have an arrival that no call waits on.
  void expect() { expected_ = true; }
  // Counts the time since the last look, if another is due. `limit` is 0 if there is none.
  [[nodiscard]] Runs look(Time now, Duration limit,
                          const std::map<ProcessId, AttachmentPointer>& members);
  [[nodiscard]] Time deadline() const { return expected_ ? due_ : kNever; }

 private:
  Time due_ = kNever;
  bool expected_ = false;
};

}  // namespace pset
