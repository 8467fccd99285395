// Follows a job's log through other nodes' daemons, for when this node's can't tell.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "agreement/snapshot_fetch.hpp"
#include "directory/request.hpp"
#include "local/job_note.hpp"
#include "overlay/message.hpp"
#include "wire/transport.hpp"

namespace pset::cli {

// It pulls entries as a joining daemon would, but asks for no seat.
class RemoteLog final : private Transport::Receiver {
 public:
  // `peers` are some of the job's daemons; entries up to `known` need not be fetched. Without a
  // `job`, it follows the first that it finds at work, or that a peer ends after it was seen empty.
  RemoteLog(const JobNote& note, JobId job, std::vector<Address> peers, Index known);
  ~RemoteLog() override;

  // Asks a few daemons, and listens for this long. True if there is still one: it has answered, or
  // its kernel has taken the call, as that of a paused daemon does.
  [[nodiscard]] bool watch(Duration time);
  [[nodiscard]] const std::optional<End>& end() const { return end_; }
  [[nodiscard]] bool has_job() const { return job_ != JobId(); }
  // Whether it has yet to call a peer, or a call is neither answered nor refused.
  [[nodiscard]] bool has_open_calls() const {
    return turn_ < peers_.size() || !unanswered_.empty();
  }
  // Whether a daemon that hears a quorum has answered in the last watch().
  [[nodiscard]] bool has_heard_a_quorum() const { return heard_a_quorum_; }
  // Whether it has seen the job before its end.
  [[nodiscard]] bool was_in_time() const { return was_in_time_; }

 private:
  void close();
  void on_message(Time now, Address from, std::string_view body) override;
  void on_link_lost(Time now, Address peer) override;
  void on_bad_input(Address /*from*/, const Error& /*error*/) override {}

  void ask(Time now, Address peer);
  void seek_job(Time now, Address from, JobId job, const Pong& pong);
  void take_up(Time now, JobId job, Address from);
  void learn(const Entry& entry);
  void learn(Time now, Address from, const SnapshotPart& part);

  uv_loop_t loop_{};
  Handle timer_;
  TransportCounters counters_;
  std::unique_ptr<Transport> transport_;
  JobId job_;
  std::vector<Address> peers_;
  bool has_one_run_;  // under its name, so any end is the one that is meant
  std::set<Address> seen_empty_;
  std::set<JobId> seen_ended_;             // their coordinators may beat on, if they were cut off
  std::map<JobId, Address> seen_beating_;  // in this watch()
  uint64_t turn_ = 0;
  std::map<Address, Time> unanswered_;  // since when
  bool answered_ = false;
  bool heard_a_quorum_ = false;
  bool was_in_time_ = false;
  Index known_;
  SnapshotFetch snapshot_;
  std::optional<End> end_;
};

}  // namespace pset::cli
