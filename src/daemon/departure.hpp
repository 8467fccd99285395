// When a daemon may exit, once it has been signalled or the job has ended.
//
// Launched ranks run only while a majority of the daemons does, and MPI_Finalize has a barrier that
// goes through them. So a daemon stays, and votes, for as long as any launcher's ranks need it.
// Tasks need a majority too: without one, neither their end nor their exits reach the log.
#pragma once

#include "node/node.hpp"

namespace pset {

class Departure {
 public:
  struct Duties {
    bool has_launcher = false;  // one on this node is connected
    bool owes_result = false;   // another node may lack the last fence's result
  };

  // The daemon has been signalled.
  void ask() { asked_ = true; }
  // Call it after each flush of the node, and no later than deadline().
  void step(Time now, const Node& node, Duties duties);
  [[nodiscard]] bool is_put_off() const { return stays_until_ != kNever; }
  [[nodiscard]] Time deadline() const { return stays_until_; }

 private:
  // Where launchers hold ranks, as of one entry.
  struct Ranks {
    Index index;
    bool here = false;
    bool anywhere = false;
    Bitmap tasks;  // the nodes whose other supervisors have yet to report
  };

  [[nodiscard]] static Ranks find_ranks(const Node& node);
  void find_tasks(Time now, const Node& node, Duties duties);
  [[nodiscard]] bool is_needed(Time now, const Node& node, Duties duties);

  bool asked_ = false;
  Ranks ranks_;
  Bitmap tasks_;         // of Ranks::tasks, those that are waited for
  Time tasks_until_;     // a dead node's tasks never report
  Time relays_until_;    // for nodes that lack a fence's result, and may be dead
  Time hopes_until_;     // for a quorum; without one the log never shows that the ranks have gone
  Time released_until_;  // the coordinator has a majority without this daemon
  Time stays_until_ = kNever;
};

}  // namespace pset
