// What the planner keeps from batch to batch.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "planning/dead_ports.hpp"
#include "planning/inbox.hpp"
#include "planning/meetings.hpp"
#include "planning/startup.hpp"
#include "planning/vigils.hpp"

namespace pset {

struct PlannerState {
  PlannerState(const Directory& directory, Time now);

  [[nodiscard]] Time urgent_at();
  [[nodiscard]] bool has_bulk() const;
  [[nodiscard]] bool has_vacancy() const;
  // The ranks of one set that no spare is left for.
  [[nodiscard]] size_t unfilled(size_t more_vacancies = 0) const;
  // Whether the attaches that wait are all that the job lacks, or enough of those for a round.
  [[nodiscard]] bool has_awaited_crowd();
  [[nodiscard]] bool is_current(const SetName& set) const;
  // Returns the node's processes. Its waiting attaches are dropped only if it has some, since their
  // departure is what tells a node that still runs to send those again.
  [[nodiscard]] std::vector<ProcessId> give_up_on(NodeId node);

  Directory ahead;  // with every planned batch applied
  Startup startup;
  Inbox inbox;
  Meetings meetings;
  Vigils vigils;
  DeadPorts dead_ports;
  // The meeting limit spares these for a while longer, since they have yet to hear and to come.
  Lately<Bitmap> unready{ahead.layout().meeting_limit / 4};
  Lately<IdSet> excused{std::max<Duration>(ahead.layout().meeting_limit, std::chrono::seconds(1))};
  std::map<ProcessId, Cause> deaths;
  std::map<SetName, ProcessId> renewals;  // with the first who asked
  Time began;
  Time startup_due = kNever;
  std::optional<size_t> lacking;  // processes, for the job to be whole; worked out when needed
  bool only_commits = true;       // as Planner::has_only_commits(), since no bulk last waited
  bool owes_epoch = false;        // to processes that have come
  Time partial_fill_at{};         // the next, at the earliest
  Time no_swap_until;
  Time pool_at = kNever;  // when short worlds give up slots: see short_worlds.hpp
  Time review_at;         // when the passing of time alone may change a set
};

}  // namespace pset
