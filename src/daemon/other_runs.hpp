// Runs of the job that have the same name and hosts, and began with another `pset init`. The
// handshake can't tell their daemons from this run's.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "daemon/logger.hpp"
#include "node/node.hpp"

namespace pset {

class OtherRuns {
 public:
  // `left` are those whose logs this daemon has put away. Both must outlive this.
  OtherRuns(std::vector<JobId>& left, Logger& logger) : left_(left), logger_(logger) {}

  // The log is, or has been, one that its run may rely on.
  void note_readable() { was_readable_ = true; }
  // Its disk has a yes to this job's census.
  void note_census(JobId job) { viable_.insert(job); }
  // The log may be a copy of a run that is over, so nobody may be answered from it. Only a
  // coordinator shows that it is not, since a run that is at work may be out of reach.
  [[nodiscard]] bool is_unsure(Time now, const Node& node);
  // Call it after each flush. Fails as admit() does if the daemon began empty, and has copied a run
  // that it never saw before its end. It must then be told of that as any empty daemon is.
  [[nodiscard]] Result<> check_end(Time now, const Node& node);
  // Whether the node should get the message. Fails with PSET_SUPERSEDED if the daemon should put
  // its log away, and start again.
  [[nodiscard]] Result<bool> admit(Time now, Address from, const Message& message,
                                   const Node& node);

 private:
  [[nodiscard]] bool is_past_backlog(Time now, Address from, const Node& node);

  std::vector<JobId>& left_;
  Logger& logger_;
  std::map<Address, Time> first_beats_;  // when each peer sent its first
  std::set<JobId> viable_;               // runs whose log this daemon may copy while it is empty
  bool was_readable_ = false;
  bool seen_at_work_ = false;
  bool was_empty_ = false;
  bool seen_before_its_end_ = false;
  bool heard_of_its_end_ = false;
  bool caught_up_ = false;  // with a peer that has a coordinator, since the last flush
};

}  // namespace pset
