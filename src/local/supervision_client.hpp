// A supervisor's connection to its daemon (see directory/job_status.hpp). It outlasts the daemon's
// restarts, and never blocks.
#pragma once

#include <filesystem>

#include "local/supervision.hpp"

namespace pset::launch {

class SupervisorLink {
 public:
  SupervisorLink(std::filesystem::path dir, Stake stake)
      : dir_(std::move(dir)), report_{.number = 1, .stake = stake}, stake_(stake) {}

  // Each of these is sent by the next serve() or send().
  void set_stake(Stake stake);
  // So much is at stake whatever is set, since the job must wait for this node's flush.
  void set_least_stake(Stake least);
  // That flush is all that is at stake, so the node's loss would cost no results.
  void note_only_flushes();
  // The job has ended, and this node's only ranks are those of services.
  void note_only_serves();
  // It may be repeated.
  void note_lost_output(const std::string& world);
  // See directory/folder_votes.hpp.
  void note_folder_mark(std::string mark);
  // Of ranks that were killed while a write hung. Results are at stake meanwhile, whatever is set.
  void owe_output(bool owes);
  // The job gets this status in place of 0. Only the first loss counts.
  void note_loss(End loss);
  void note_finished(const Runs& processes);
  void log_exit(const RankExit& exit);
  // Returns its place in ranks().
  size_t add_rank(Label label);
  void set_session(size_t rank, pid_t session);
  void claim(size_t rank, const supervision::Program& program);
  // From now on the daemon may give a FenceDuty, if this node has a member of that set.
  void offer_to_fence(std::string set) { report_.fenced_set = std::move(set); }
  // Notices tell of a followed world even once it has ended, or has no slot on this node. Each
  // follow_world() needs an unfollow_world() of its own.
  void follow_world(std::string name);
  void unfollow_world(std::string_view name);
  // Makes is_current() false until the daemon has looked again.
  void ask() { ++report_.number; }

  // Call it when descriptor() is readable, and every so often unless is_current().
  void serve(Time now);
  void send();
  // -1 while there is no daemon.
  [[nodiscard]] int descriptor() const { return channel_ ? channel_->descriptor() : -1; }

  [[nodiscard]] Stake stake() const { return stake_; }
  [[nodiscard]] bool owes_output() const { return owes_output_; }
  // The daemon's last word.
  [[nodiscard]] const supervision::Notice& notice() const { return notice_; }
  [[nodiscard]] const std::vector<supervision::Rank>& ranks() const { return report_.ranks; }
  [[nodiscard]] const std::optional<End>& loss() const { return report_.loss; }
  // The daemon has answered all that was reported.
  [[nodiscard]] bool is_current() const { return channel_ && notice_.number == report_.number; }
  // And the log has it.
  [[nodiscard]] bool is_logged() const { return is_current() && notice_.logged; }
  // For how long there has been no daemon that hears a majority. Our own pauses don't count.
  [[nodiscard]] Duration out_of_touch_for() const { return out_of_touch_for_; }

 private:
  void connect();
  void receive(supervision::Channel& channel);

  std::filesystem::path dir_;
  supervision::Report report_;
  Stake stake_;  // as it was set
  Stake least_ = Stake::kNone;
  bool owes_output_ = false;
  supervision::Notice notice_;
  std::optional<supervision::Channel> channel_;
  Time connect_at_;
  Time served_ = kNever;
  Duration out_of_touch_for_{};
};

}  // namespace pset::launch
