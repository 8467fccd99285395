// This node's part in one world, through all of its restarts. It carries out what the world's
// Machine decides. The launcher's one thread calls all runners in turn, so none may block.
#pragma once

#include <deque>
#include <memory>

#include "launch/membership/early_finish.hpp"
#include "launch/membership/shutdown_barrier.hpp"
#include "launch/membership/slot_pool.hpp"
#include "launch/policy/exit_order.hpp"
#include "launch/world/end_watch.hpp"
#include "launch/world/fence_command.hpp"
#include "launch/world/hang_watch.hpp"
#include "launch/world/in_place_wind_down.hpp"
#include "launch/world/peer_waits.hpp"
#include "launch/world/rank_group.hpp"
#include "launch/world/speed_watch.hpp"
#include "launch/world/start_checks.hpp"
#include "os/signal_witness.hpp"

namespace pset::launch {

// What the worlds of one node share. All of it outlives every runner.
struct NodeServices {
  Scratch& scratch;
  const InputSource& input;
  SupervisorLink& supervision;
  const Bystander& bystander;
  const FenceCommand& fence_command;
  JobObserver& job;
  SlotPool& pool;
  NodeKeeper* keeper = nullptr;  // if any world may keep checkpoints in memory
};

class WorldRunner {
 public:
  using Step = WorldStep;

  // `plan` is the world's own. `output` must outlive the result.
  [[nodiscard]] static Result<std::unique_ptr<WorldRunner>> open(Plan plan,
                                                                 const NodeServices& node,
                                                                 Output& output);
  WorldRunner(std::unique_ptr<Plan> plan, ProgressSigns signs, const NodeServices& node,
              Output& output);

  // Call it once the job's observer is open, unless the job is over by then.
  void follow_job() { membership_->open(); }

  // One turn of the loop is gather(), then what the node has to tell, and then decide(). No rank is
  // started after `start_until`.
  void gather(Time start_until);
  // True if anything was done, which may have made more to do.
  [[nodiscard]] bool decide(bool held);
  // Does what can wait until the loop has nothing else to do.
  void tidy();
  // Returns for how long the loop may sleep.
  [[nodiscard]] Duration watch(Poller& poller);

  // Takes what has befallen the whole node.
  void take(Event event) { membership_->hear(std::move(event)); }
  void note_flap();
  // While a dead port may yet get the node swapped, it explains any failure, and no rank starts.
  void await_port(bool awaits);
  void note_damage(Scratch::Damage damage);
  // The bystander has told whether a signal to the launcher went to the ranks too.
  void pass_signal_on(int signal, Time sent_to_all);
  // The node had this warning before it had this runner, while that attempt ran or was to come.
  void owe_warning(int warning, uint64_t attempt) { crew_.signal(warning, attempt); }
  void signal_leavers(int signal) { leavers_.signal(signal); }

  [[nodiscard]] const std::string& name() const { return plan_.set; }
  [[nodiscard]] Output& output() { return output_; }
  [[nodiscard]] bool has_ranks() const { return crew_.has_ranks(); }
  [[nodiscard]] bool is_service() const;
  [[nodiscard]] Step step() const { return step_; }
  // Only after kRunning: what holds it up in its present step.
  [[nodiscard]] WorldExitFacts exit_facts();
  // As ExitOrder has decided.
  void enter(Step step, bool has_job_ended);
  // The last that was started.
  [[nodiscard]] const World& world() const { return machine_.world(); }
  // In kAwaitsNode: tells the job that the ranks are gone for good, if none has outlived SIGKILL.
  void leave_world() {
    if (!has_ranks()) membership_->leave();
  }
  // In kFlushing: reports all that bears on the job's status. False if more may yet come.
  [[nodiscard]] bool report_results();

 private:
  // world_runner.cpp has these.
  [[nodiscard]] const WorldState& logged() const {
    return supervision_.notice().state_of(plan_.set);
  }
  [[nodiscard]] const World& last_world() const;
  [[nodiscard]] bool is_over(const SetName& world) const;
  void follow_other_nodes(bool is_output_written);
  void follow_own_end();
  void arrive(Ending ending);
  void finish_when_written(bool is_written);
  // Nothing while it is too early to tell. A status other than 0 if that seal is lost.
  [[nodiscard]] std::optional<End> judge_last_seal();
  void end_world_when_settled();
  void let_ranks_go();
  void wind_down_in_place();
  void look_for_locks(Time now);
  void follow_rebuilds();
  void watch_over(const World& world);
  void serve_watchdog();
  void hold_back_new_ranks(Lease& lease);
  void complete(Event& event);
  void complete(Signalled& signalled);
  [[nodiscard]] bool is_sigterm_ignored() const;
  void carry_out(const Effect& effect);
  void start_ranks(const StartRanks& start);
  void kill_ranks(Time now);
  void stake_on_flush(Stake least);

  // world_runner_exit.cpp has these.
  void begin_exit(Quit quit);
  void serve_exit();
  void make_last_reports();
  [[nodiscard]] bool may_others_be_saving();
  void report_ranks_cut_short();

  const std::unique_ptr<const Plan> own_plan_;
  const Plan& plan_ = *own_plan_;
  ProgressSigns signs_;
  const NodeServices node_;
  SupervisorLink& supervision_ = node_.supervision;
  Output& output_;
  std::deque<Event> events_;
  Machine machine_{plan_.policy};
  Leavers leavers_{plan_, node_.scratch, supervision_};
  Crew crew_{plan_, node_.scratch, output_, node_.input, leavers_, events_, node_.keeper};
  Gate gate_{plan_, node_.scratch, output_, events_};
  World rebuilt_;  // in place, the last that our ranks have met on
  std::optional<Watchdog> watchdog_;
  std::optional<SpeedWatch> speed_watch_;  // whenever there is a watchdog
  JointExit joint_exit_{plan_};
  InPlaceWindDown wind_down_{plan_};
  EndWatch end_watch_{plan_, crew_, supervision_, output_};
  EarlyFinish early_finish_{plan_, machine_.world(), supervision_};
  PeerWaits peer_waits_{plan_, machine_.world(), crew_, supervision_};
  std::unique_ptr<Membership> membership_;

  std::set<int> owed_to_crew_;  // signals, until the bystander has told who else had them
  Time look_for_locks_at_;
  bool awaits_fence_ = false;                    // by the last Tick
  bool awaits_port_ = false;                     // see await_port()
  bool was_port_taken_ = false;                  // as the last world began
  bool were_ranks_cut_short_ = false;            // in the last world
  bool has_ended_ = false;                       // the Machine has been given a JobEnded
  std::optional<std::pair<End, Time>> due_end_;  // to go to the log, by that time at the latest

  // Of a declared world.
  std::optional<Ending> finish_;  // for the meeting, once the ranks' output has been written
  bool is_last_attempt_ = false;  // the world has ended with our ranks, which need no lease now
  bool quits_alone_ = false;      // as in WorldExitFacts

  Step step_ = Step::kRunning;
  Quit quit_;
};

}  // namespace pset::launch
