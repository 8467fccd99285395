// The cheapest meeting of one node's OS processes, in shared memory. It is for the systems that
// have none of their own. Meetings are numbered from 1.
#pragma once

#include <string>

#include "agent/futex.hpp"

namespace pset::bench {

class Huddle {
 public:
  // All who name one directory share one.
  explicit Huddle(const std::string& directory);

  // ---- For the one that speaks for the node ----
  void call(uint32_t meeting);
  void await_arrivals(uint32_t meeting);
  void release(uint32_t meeting);

  // ---- For each of the node's `members` ----
  // Waits for the call. True for the last to arrive, which must tell the speaker.
  [[nodiscard]] bool arrive(uint32_t meeting, uint32_t members);
  void report_arrivals(uint32_t meeting);
  void await_release(uint32_t meeting);

 private:
  struct Shared {
    Word stage;  // twice the last released meeting, or one more during the next
    Word arrivals;
    Word complete;  // the last meeting at which all arrived
  };

  Shared* shared_;  // never unmapped
};

}  // namespace pset::bench
