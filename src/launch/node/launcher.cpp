#include "launch/node/launcher.hpp"

#include <sys/signalfd.h>
#include <sys/wait.h>
#include <sysexits.h>

#include "base/overloaded.hpp"
#include "directory/job_status.hpp"
#include "launch/environment/root_port.hpp"
#include "launch/membership/block_member.hpp"
#include "launch/membership/early_finish.hpp"
#include "launch/membership/quorum_watch.hpp"
#include "launch/membership/shutdown_barrier.hpp"
#include "launch/membership/slot_pool.hpp"
#include "launch/node/final_status.hpp"
#include "launch/node/setup.hpp"
#include "launch/world/fence_command.hpp"
#include "launch/world/hang_watch.hpp"
#include "launch/world/peer_waits.hpp"
#include "launch/world/rank_group.hpp"
#include "launch/world/start_checks.hpp"
#include "os/network_watch.hpp"
#include "os/signal_witness.hpp"
#include "proctrack/open_files.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

constexpr std::string_view kStranded =
    "most of the job's daemons have gone; it may have ended while this node was out of touch";

// A node that is out of touch would never hear of a hold's release.
constexpr int kPatiencesOfAHold = 60;

bool asks_to_leave(int signal) { return !is_warning(signal) && signal != SIGTSTP; }

bool is_failure_of_a_rank(const Event& event) {
  const auto* exited = std::get_if<RankExited>(&event);
  const auto* failed = std::get_if<RankFailed>(&event);
  return (exited && exited->status != 0) || (failed && failed->kind != Ending::Kind::kUnfinalized);
}

void report_loss(const Output& output, SupervisorLink& supervision) {
  if (std::string why = output.loss(); !why.empty())
    supervision.note_loss({kResultsLost, std::move(why)});
}

class Launcher {
 public:
  Launcher(const Plan& plan, const Descriptor& signals, Scratch& scratch, Output& output,
           const InputSource& input, SupervisorLink& supervision, ProgressSigns& signs)
      : plan_(plan),
        signals_(signals),
        output_(output),
        supervision_(supervision),
        signs_(signs),
        machine_(plan.policy),
        leavers_(plan, scratch, supervision),
        crew_(plan, scratch, output, input, leavers_, events_),
        gate_(plan, scratch, output, events_),
        fence_command_(plan, output, supervision),
        peers_(plan),
        joint_exit_(plan) {}

  // As processes were told, if the job has ended.
  [[nodiscard]] std::optional<int> ended_with() const { return ended_with_; }

  [[nodiscard]] const World& world() const { return machine_.world(); }

  Result<Quit> run() {
    if (plan_.in_place) {
      membership_ = std::make_unique<InPlace>(plan_, events_, output_, supervision_, leavers_);
    } else {
      membership_ = std::make_unique<Slots>(plan_, events_);
    }
    if (const Result<> opened = membership_->open(); !opened) return tl::unexpected(opened.error());
    while (true) {
      if (supervision_.owes_output() && output_.is_drained()) supervision_.owe_output(false);
      const bool is_output_written = output_.is_drained();  // before we look for its loss
      // Ranks that have left the job are no members, and this node still has their last files.
      if (plan_.in_place && supervision_.stake() == Stake::kResults) stake_on_flush(Stake::kRanks);
      report_loss(output_, supervision_);
      supervision_.serve(current_time());
      follow_other_nodes(is_output_written);
      const bool held = is_held();
      membership_->note_hold(held);
      membership_->show_life();
      end_job_when_settled();
      membership_->serve(current_time());
      crew_.serve(current_time());
      leavers_.serve(current_time());
      if (plan_.in_place) follow_rebuilds();
      if (plan_.in_place) let_ranks_go();
      gate_.serve(current_time());
      gate_.note_slow_start(current_time(), crew_.start_delay());
      if (const auto end = fence_command_.serve(current_time())) membership_->end_job(*end);
      serve_watchdog();
      serve_outage(current_time());
      // Before the failures that it may explain.
      if (interfaces_.take_change(machine_.world().ips)) events_.emplace_front(Flapped{});
      if (crew_.restore_files()) events_.emplace_front(FilesRemoved{});
      const Lease lease = membership_->lease();
      gate_.note_lease(current_time(), lease.until, supervision_);
      events_.emplace_back(Tick{lease, held, supervision_.notice().in_touch});
      const bool acted = decide();
      pass_signals_on();
      crew_.run_until(lease.until);
      if (quit_) break;
      if (std::exchange(suspending_, false)) suspend();
      if (!acted) wait();
    }
    if (!crew_.doubt().empty()) supervision_.note_loss({kResultsLost, std::string(crew_.doubt())});
    leave(*quit_);
    // The signal that pset run sends at the job's end may come before our news of that end.
    supervision_.serve(current_time());
    if (quit_->orderly) report_ranks_cut_short(*quit_);
    if (quit_->job_over || supervision_.notice().ended) crew_.spare_detached();
    await_leavers();
    return *quit_;
  }

 private:
  void follow_other_nodes(bool is_output_written) {
    const Time now = current_time();
    const bool is_safe = is_output_written && !(crew_.keeper() && crew_.keeper()->unsettled());
    if (auto end = early_finish_.serve(now, is_safe, *membership_))
      carry_out(EndJob{*std::move(end)});
    supervision_.send();
    membership_->outlive_versions(early_finish_.outlives_versions());
    if (early_finish_.is_dispensable()) joint_exit_.note_dispensable();
    if (joint_exit_.serve(now, machine_.world(), supervision_.notice().world))
      events_.emplace_back(WindDown{});
    if (peer_waits_.serve(now)) events_.emplace_back(PeersGone{});
  }

  // A seal can be committed only while we are in the world, and a spare fetches only once we
  // aren't.
  void leave(Quit quit) {
    Keeper* keeper = crew_.keeper();
    bool is_interrupted = false;
    stake_on_flush(Stake::kRanks);
    const auto stay_while = [&](auto holds, bool is_limited = true) {
      const Time deadline = is_limited ? current_time() + plan_.policy.grace : kNever;
      while (!is_interrupted && current_time() < deadline && holds()) {
        if (keeper) std::ignore = keeper->serve(current_time());
        leavers_.serve(current_time());
        idle();
        for (const Event& event : std::exchange(events_, {})) {
          const auto* signalled = std::get_if<Signalled>(&event);
          if (signalled && signalled->signal == SIGINT) is_interrupted = true;
        }
      }
    };
    if (quit.orderly) {
      joint_exit_.note_ranks_gone();
      // A wrapper that has died of the signal gave its rank another status.
      if (crew_.has_program_exited_with(EX_TEMPFAIL)) joint_exit_.note_75();
      stay_while([&] {
        return !quit.job_over && !supervision_.notice().ended &&
               ((keeper && keeper->unsettled() && supervision_.notice().world.current) ||
                may_others_be_saving());
      });
      if (!quit.job_over && joint_exit_.asks_for_requeue()) ask_for_requeue(plan_);
      membership_->leave();
    }
    if (!keeper) return;
    // The signal that pset run sends at the job's end may have come before our news of that end.
    quit.job_over = quit.job_over || keeper->has_job_ended();
    if (quit.job_over) {
      stay_while([&] { return keeper->is_settling(); });
    } else {
      membership_.reset();
      stay_while([&] { return keeper->holds_last_copy(); });
    }
    stay_while([&] { return keeper->owes_flush(supervision_); }, false);
    std::ignore = keeper->serve(current_time());
    if (quit.job_over) keeper->say_farewell();
    keeper->report_lost_seal(supervision_);
    stake_on_flush(Stake::kNone);
  }

  // The job's status waits for every node that has a stake, and so for its part in the last flush.
  void stake_on_flush(Stake least) {
    if (plan_.flush) supervision_.set_least_stake(least);
  }

  // The end would close the log to the last seal's commit. A launcher that has nothing to settle
  // ends the job for all: either it has seen the commit, or one of its ranks has not sealed.
  void end_job_when_settled() {
    if (!due_end_) return;
    Keeper* keeper = crew_.keeper();
    if (keeper && keeper->unsettled() && !is_over(last_world().set)) {
      if (current_time() < due_end_->second) return;
      keeper->end();
    }
    membership_->end_job(due_end_->first);
    due_end_.reset();
  }

  // The log knows nothing of their failure while we keep their places.
  void report_ranks_cut_short(Quit quit) {
    const supervision::Notice& notice = supervision_.notice();
    if (!were_ranks_cut_short_ || plan_.in_place || notice.world.set != machine_.world().set)
      return;
    if (notice.ended && notice.ended->by_program && notice.ended->status == 0)
      supervision_.note_loss({quit.status, "a signal to a launcher cut its ranks short"});
  }

  // A node that can't be heard for the process timeout loses its slots anyway.
  [[nodiscard]] bool may_others_be_saving() {
    const Time now = current_time();
    std::ignore = joint_exit_.serve(now, last_world(), supervision_.notice().world);
    return joint_exit_.awaits_others(now) && !supervision_.notice().ended &&
           !is_over(last_world().set) && supervision_.out_of_touch_for() < plan_.frozen_limit;
  }

  [[nodiscard]] const World& last_world() const {
    return plan_.in_place ? rebuilt_ : machine_.world();
  }

  // In place the ranks are the members, so they must outlast the others' last commit themselves.
  void let_ranks_go() {
    RankBoard& board = *plan_.board;
    if (!board.is_leaving || board.may_go) return;
    const auto is_saving = [&](const RankEntry& rank) { return rank.at_work && !rank.is_done; };
    if (!is_over(rebuilt_.set) && !supervision_.notice().ended) {
      if (std::ranges::any_of(std::span(board.ranks).first(plan_.slots), is_saving)) return;
      joint_exit_.note_ranks_gone();
      const Keeper* keeper = crew_.keeper();
      if (may_others_be_saving() || (keeper && keeper->unsettled())) return;
    }
    board.may_go = true;
  }

  [[nodiscard]] bool is_over(const SetName& world) const {
    const WorldState& logged = supervision_.notice().world;
    return logged.set == world ? !logged.current : logged.set.version > world.version;
  }

  void await_leavers() {
    for (; !leavers_.empty(); leavers_.serve(current_time())) idle();
  }

  void idle() {
    supervision_.serve(current_time());
    if (membership_) membership_->show_life();
    pass_signals_on();
    Poller poller;
    watch(poller);
    poller.run(kTickInterval);
    if (std::exchange(suspending_, false)) suspend();
    while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
  }

  void suspend() {
    leavers_.signal(SIGSTOP);
    suspend_self();
    leavers_.signal(SIGCONT);
  }

  void pass_signals_on() {
    for (const auto& [signal, sent_to_all] : bystander_.take(current_time())) {
      leavers_.signal(signal, sent_to_all);
      if (owed_to_crew_.erase(signal) > 0 && !quit_)
        crew_.signal(signal, membership_->latest_world(), sent_to_all);
    }
  }

  [[nodiscard]] bool is_held() const {
    return supervision_.notice().held &&
           supervision_.out_of_touch_for() / kPatiencesOfAHold <= plan_.patience;
  }

  void serve_outage(Time now) {
    const bool held = is_held();
    const Duration outage = supervision_.out_of_touch_for();
    if (peers_.is_stranded() && !held && outage != Duration())
      events_.emplace_back(Unfit{fmt::format(kStranded)});
    const bool is_long = outage > plan_.patience + plan_.frozen_limit;
    if (!std::exchange(told_of_outage_, is_long) && is_long) {
      output_.say(fmt::format("this node waits for a majority of the job's daemons{}",
                              held ? ", under pset hold" : ""));
    }
    if (!machine_.must_free_locks() || now < look_for_locks_at_) return;
    look_for_locks_at_ = now + plan_.frozen_limit;
    if (const auto file = find_locked_file()) events_.emplace_back(LockHeld{*file});
  }

  void follow_rebuilds() {
    Keeper* keeper = crew_.keeper();
    if (std::optional<World> world = membership_->take_rebuilt_world()) {
      rebuilt_ = *std::move(world);
      watch_over(rebuilt_);
      gate_.note_world(rebuilt_.set);
      if (const Result<> begun = keeper ? keeper->begin(rebuilt_) : Result<>(); !begun)
        events_.emplace_back(Unfit{begun.error().message});
    }
    if (keeper && is_over(rebuilt_.set)) keeper->end();
  }

  void watch_over(const World& world) {
    watchdog_.reset();
    if (!world.in_place) watchdog_.emplace(plan_, world, signs_, crew_, output_, current_time());
  }

  // Ranks of the MPI library start all the same, and wait for the fence in their rebuild.
  void hold_back_new_ranks(Lease& lease) {
    awaits_fence_ = fence_command_.holds_up_ranks(lease);
    if (!gate_.is_open() || (awaits_fence_ && !plan_.in_place)) lease.clear_at = kNever;
  }

  void serve_watchdog() {
    if (!watchdog_) return;
    const Keeper* keeper = crew_.keeper();
    const bool held_up = machine_.holds_up_ranks() || crew_.start_delay() != Duration() ||
                         (awaits_fence_ && plan_.in_place) ||
                         (keeper && keeper->is_restoring() && supervision_.notice().world.current);
    // Its age is counted from now, and the log had it before any version that it led to.
    for (const RankFailed& end : watchdog_->serve(current_time(), supervision_, held_up))
      events_.emplace_front(end);
  }

  // True if anything was done, which may have made more to do.
  bool decide() {
    bool acted = false;
    for (; !events_.empty() && !quit_; events_.pop_front()) {
      if (const auto* ended = std::get_if<JobEnded>(&events_.front())) ended_with_ = ended->status;
      if (const auto* exited = std::get_if<RankExited>(&events_.front());
          exited && exited->status == EX_TEMPFAIL)
        joint_exit_.note_75();
      if (is_failure_of_a_rank(events_.front())) were_ranks_cut_short_ = true;
      if (const auto* signalled = std::get_if<Signalled>(&events_.front());
          signalled && !ended_with_ && asks_to_leave(signalled->signal)) {
        if (plan_.in_place && signalled->signal == SIGTERM) plan_.board->is_leaving = true;
        joint_exit_.note_signal(current_time(), signalled->signal, last_world());
      }
      const HandedCrashes& handed = supervision_.notice().world.handed;
      if (auto* met = std::get_if<Met>(&events_.front());
          met && met->world.restarts == handed.restarts)
        met->crashes = handed.crashes;
      // Here, since a Met that is ahead of it in the queue shuts the gate.
      if (auto* tick = std::get_if<Tick>(&events_.front())) hold_back_new_ranks(tick->lease);
      if (auto* gone = std::get_if<RanksGone>(&events_.front())) {
        gone->lacked_port = was_port_taken_ || has_root_port_a_listener(machine_.world());
        joint_exit_.note_ranks_gone();
      }
      const Time now = current_time();
      const Clocks clocks{now, now.time_since_epoch() + supervision_.notice().clock_offset};
      for (Event& event : membership_->interpret(std::move(events_.front()))) {
        for (const Effect& effect : machine_.step(clocks, std::move(event))) {
          carry_out(effect);
          acted = true;
        }
      }
    }
    return acted;
  }

  void carry_out(const Effect& effect) {
    std::visit(Overloaded{
                   [&](const StartRanks& start) {
                     // The job does not wait for a member that it loses. New blocks are spares.
                     if (supervision_.owes_output() && !plan_.in_place) {
                       output_.note_loss("a write to its file hangs");
                       supervision_.owe_output(false);
                     }
                     stake_on_flush(Stake::kMembers);
                     were_ranks_cut_short_ = false;
                     early_finish_.begin();
                     was_port_taken_ = is_root_port_taken(machine_.world());
                     if (!plan_.in_place) supervision_.set_stake(Stake::kMembers);
                     watch_over(machine_.world());
                     joint_exit_.begin();
                     gate_.begin(machine_.world(), start, current_time());
                     crew_.start(machine_.world(), membership_->world_file(), start.last_status);
                   },
                   [&](ReleaseRanks ranks) { crew_.release(ranks); },
                   [&](SignalRanks ranks) {
                     if (bystander_.is_open(ranks.signal)) {
                       owed_to_crew_.insert(ranks.signal);
                     } else {
                       crew_.signal(ranks.signal, membership_->latest_world());
                     }
                   },
                   [&](KillRanks) { kill_ranks(current_time()); },
                   [&](const Arrive& arrive) {
                     gate_.cancel();
                     early_finish_.arrive(current_time(), arrive.ending, !crew_.doubt().empty(),
                                          *membership_);
                   },
                   [&](Confirm) { membership_->confirm(); },
                   [&](const GiveWay& how) { gate_.step_aside(machine_.world(), how); },
                   [&](Linger) {
                     // Ranks that have had a signal have not finished, whatever they exit with.
                     were_ranks_cut_short_ = true;
                     membership_->linger();
                   },
                   [&](const EndJob& job) {
                     due_end_ = {job.end, current_time() + plan_.policy.grace};
                   },
                   [&](const Say& say) { output_.say(say.text); },
                   [&](Quit quit) { quit_ = quit; },
               },
               effect);
  }

  void kill_ranks(Time now) {
    were_ranks_cut_short_ = true;
    // The job would not wait for a node that it has replaced.
    if (gate_.does_output_hang(now)) {
      supervision_.owe_output(true);
      supervision_.send();
    }
    crew_.kill(now, membership_->spare_leavers());
  }

  void wait() {
    if (!early_finish_.outlives_versions()) crew_.note_latest_world(membership_->latest_world());
    crew_.tidy();
    Poller poller;
    poller.add(interfaces_.descriptor(), [] {});
    poller.add(gate_.descriptor(), [] {});
    poller.add(fence_command_.descriptor(), [] {});
    crew_.watch(poller);
    poller.add(membership_->descriptor(), [] {});
    watch(poller);
    const Time now = current_time();
    poller.run(std::min(machine_.deadline() - now, crew_.longest_wait(now)));
  }

  // What outlasts the Machine.
  void watch(Poller& poller) {
    leavers_.watch(poller);
    bystander_.watch(poller);
    joint_exit_.watch(poller);
    poller.add(signals_.get(), [this] { take_signals(); });
    poller.add(supervision_.descriptor(), [] {});
  }

  void take_signals() {
    for (signalfd_siginfo info{}; read(signals_.get(), &info, sizeof info) > 0;) {
      const auto signal = static_cast<int>(info.ssi_signo);
      suspending_ = suspending_ || signal == SIGTSTP;
      if (signal != SIGCHLD) events_.emplace_back(Signalled{signal});
      if (signal != SIGCHLD && signal != SIGTSTP) bystander_.note(signal, current_time());
    }
  }

  const Plan& plan_;
  const Descriptor& signals_;
  Output& output_;
  SupervisorLink& supervision_;
  ProgressSigns& signs_;
  std::deque<Event> events_;
  Machine machine_;
  Leavers leavers_;
  Crew crew_;
  Gate gate_;
  FenceCommand fence_command_;
  World rebuilt_;  // in place, the last that our ranks have met on
  std::optional<Watchdog> watchdog_;
  bool awaits_fence_ = false;  // by the last Tick
  PeerWatch peers_;
  JointExit joint_exit_;
  EarlyFinish early_finish_{plan_, machine_.world(), supervision_};
  PeerWaits peer_waits_{plan_, machine_.world(), crew_, supervision_};
  Interfaces interfaces_;
  Bystander bystander_;
  std::set<int> owed_to_crew_;  // signals, until the bystander has told who else had them
  Time look_for_locks_at_;
  bool told_of_outage_ = false;
  bool was_port_taken_ = false;        // as the last world began
  bool were_ranks_cut_short_ = false;  // in the last world
  std::unique_ptr<Membership> membership_;
  std::optional<int> ended_with_;
  std::optional<std::pair<End, Time>> due_end_;  // to go to the log, by that time at the latest
  std::optional<Quit> quit_;
  bool suspending_ = false;  // once the machine has stopped the ranks
};

Result<int> run_with(const Plan& plan, const Descriptor& signals, const Descriptor& shared,
                     ProgressSigns& signs) {
  return Scratch::open(plan.dir).and_then([&](std::unique_ptr<Scratch> scratch) {
    const int lock = plan.shared_file.empty() ? -1 : shared.get();
    return Output::open(plan.slots, plan.label, lock).and_then([&](std::unique_ptr<Output> output) {
      auto input = std::make_unique<InputSource>(shared);
      SupervisorLink supervision(plan.dir, Stake::kMembers);
      auto launcher =
          std::make_unique<Launcher>(plan, signals, *scratch, *output, *input, supervision, signs);
      const Result<Quit> quit = launcher->run();
      const std::optional<int> ended_with = launcher->ended_with();
      const World world = launcher->world();
      launcher.reset();
      input.reset();
      scratch.reset();  // before the output is waited for
      const bool is_written = output->finish(plan.policy.stall);
      report_loss(*output, supervision);
      supervision.owe_output(false);
      if (!is_written) std::ignore = output.release();
      Result<int> status = quit.and_then(
          [&](Quit how) { return await_exit_status(plan, supervision, how, ended_with, signals); });
      if (status == 0) tell_of_success(world, supervision.notice().world);
      return status;
    });
  });
}

}  // namespace

Result<int> run_launcher(Plan plan) {
  const sigset_t blocked = block_signals({SIGINT, SIGTERM, SIGHUP, SIGTSTP});
  Descriptor signals(signalfd(-1, &blocked, SFD_NONBLOCK | SFD_CLOEXEC));
  keep_threads_small();
  raise_file_limit();  // each slot takes six
  Result<ProgressSigns> signs = ProgressSigns::open(plan);
  if (!signs) return tl::unexpected(signs.error());
  return claim_node(plan).and_then([&](const Descriptor& /*lock*/) {
    return open_shared_file(plan).and_then(
        [&](const Descriptor& shared) { return run_with(plan, signals, shared, *signs); });
  });
}

}  // namespace pset::launch
