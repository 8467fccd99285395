#include "launch/node/launcher.hpp"

#include <sys/signalfd.h>
#include <sys/wait.h>

#include "directory/job_status.hpp"
#include "launch/environment/linked_libraries.hpp"
#include "launch/environment/network_watch.hpp"
#include "launch/environment/port_watch.hpp"
#include "launch/membership/quorum_watch.hpp"
#include "launch/node/dead_port_report.hpp"
#include "launch/node/final_status.hpp"
#include "launch/node/folder_report.hpp"
#include "launch/node/node_exit.hpp"
#include "launch/node/setup.hpp"
#include "launch/node/world_runners.hpp"

namespace pset::launch {
namespace {

constexpr std::string_view kStranded =
    "most of the job's daemons have gone; it may have ended while this node was out of touch";

// A node that is out of touch would never hear of a hold's release.
constexpr int kPatiencesOfAHold = 60;

// A turn of the loop takes time for each slot, so one turn starts many ranks. All worlds share this
// time, since a long turn counts as a sleep, and stops every rank of the node.
constexpr Duration kTimeToStartRanks = std::chrono::milliseconds(50);

void report_loss(auto& output, SupervisorLink& supervision) {
  if (std::string why = output.loss(); !why.empty())
    supervision.note_loss({kResultsLost, std::move(why)});
}

// The node's event loop. It owns what the node's worlds share, and a runner for each of them.
class Launcher {
 public:
  Launcher(const Plan& plan, const Descriptor& signals, Scratch& scratch, Output& output,
           WorldOutputs& outputs, const InputSource& input, SupervisorLink& supervision)
      : plan_(plan),
        signals_(signals),
        output_(output),
        supervision_(supervision),
        keeper_(plan.keep
                    ? std::make_unique<NodeKeeper>(plan, scratch.make_lasting_folder(), output)
                    : nullptr),
        services_{scratch,        input, supervision, bystander_,
                  fence_command_, job_,  pool_,       keeper_.get()},
        runners_(plan, services_, output, outputs) {}

  // As processes were told, if the job has ended.
  [[nodiscard]] std::optional<int> ended_with() const { return ended_with_; }

  // The last that was started here, if the job has only one.
  [[nodiscard]] const World& world() const { return runners_.only_world(); }

  Result<Quit> run() {
    if (const Result<> opened = open(); !opened) return tl::unexpected(opened.error());
    while (true) {
      const bool acted = take_turn();
      if (const std::optional<Quit> quit = exit_.outcome()) return *quit;
      if (std::exchange(suspending_, false)) suspend();
      if (!acted) wait();
    }
  }

 private:
  using Step = WorldRunner::Step;

  Result<> open() {
    const Result<WorldRunner*> only = plan_.many_worlds ? nullptr : runners_.add_only_world();
    if (!only) return tl::unexpected(only.error());
    // This runs ldd for each program, which must not happen in a turn of the loop.
    std::ignore = modern_pmix_of(plan_.programs);
    if (Result<> opened = job_.open(); !opened || job_.is_over()) return opened;
    if (*only != nullptr) (*only)->follow_job();
    return plan_.in_place ? Result<>() : pool_.open();
  }

  // True if anything was done, which may have made more to do.
  bool take_turn() {
    // These are helpers, and any process that we have inherited.
    while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
    supervision_.serve(current_time());
    const bool held = is_held();
    pool_.show_life();
    if (takes_part()) serve_node(held);
    if (keeper_) keeper_->serve(current_time());
    const Time start_until = current_time() + kTimeToStartRanks;
    bool acted = plan_.many_worlds && !exit_.is_due() && add_new_worlds(start_until);
    for (const auto& runner : runners_) runner->gather(start_until);
    if (takes_part()) look_for_damage();
    for (const auto& runner : runners_) acted = runner->decide(held) || acted;
    decide();
    pass_signals_on();
    pool_.surrender();
    fence_waiver_.serve(current_time());
    const bool was_leaving = exit_.has_begun();
    acted = exit_.serve() || acted;
    if (exit_.has_begun() && !was_leaving) tell_all(Unfit{"", exit_.status()});
    return acted;
  }

  bool add_new_worlds(Time deadline) {
    // A world that came after the node was told to leave would not have been told.
    if (!events_.empty()) return true;
    const Result<bool> added = runners_.add_new_worlds(deadline);
    if (!added) tell_all(Unfit{added.error().message});
    return added.value_or(true);
  }

  // Some world may still run here.
  [[nodiscard]] bool takes_part() const {
    return !exit_.is_due() || runners_.has_one_before(Step::kSaving);
  }

  [[nodiscard]] bool is_held() const {
    return supervision_.notice().held &&
           supervision_.out_of_touch_for() / kPatiencesOfAHold <= plan_.patience;
  }

  void serve_node(bool held) {
    folder_report_.serve(current_time());
    job_.note_hold(held);
    job_.acknowledge();
    job_.serve(current_time());
    pool_.serve();
    if (const auto end = fence_command_.serve(current_time())) job_.end_job(*end);
    const Duration outage = supervision_.out_of_touch_for();
    if (peers_.is_stranded() && !held && outage != Duration())
      tell_all(Unfit{std::string(kStranded)});
    const bool is_long = outage > plan_.patience + plan_.frozen_limit;
    if (!std::exchange(told_of_outage_, is_long) && is_long) {
      output_.say(fmt::format("this node waits for a majority of the job's daemons{}",
                              held ? ", under pset hold" : ""));
    }
  }

  // This look must follow the runners' own, to explain every failure that those have found.
  void look_for_damage() {
    std::vector<uint32_t> ips;
    for (const auto& runner : runners_)
      ips.insert(ips.end(), runner->world().ips.begin(), runner->world().ips.end());
    const bool has_flapped = interfaces_.take_change(ips);
    look_for_dead_port();
    const Result<Scratch::Damage> damage = services_.scratch.restore();
    if (!damage) tell_all(Unfit{damage.error().message});
    for (const auto& runner : runners_) {
      if (has_flapped) runner->note_flap();
      if (damage && *damage != Scratch::Damage::kNone) runner->note_damage(*damage);
    }
  }

  void look_for_dead_port() {
    const Time now = current_time();
    ports_.serve(now, interfaces_);
    const SetName* world = nullptr;
    for (const auto& runner : runners_) {
      if (runner->has_ranks() && !exit_.is_due()) world = &runner->world().set;
    }
    port_report_.serve(now, ports_.dead_port(), world);
    for (const auto& runner : runners_) runner->await_port(port_report_.awaits_verdict(now));
  }

  void tell_all(const Event& event) {
    events_.push_back(event);
    for (const auto& runner : runners_) runner->take(event);
  }

  // The node leaves as soon as it is told to, or when one of its runners has found it unfit. A
  // job's only runner speaks for the node.
  void decide() {
    for (Event& event : std::exchange(events_, {})) {
      const auto* ended = std::get_if<JobEnded>(&event);
      if (ended && !exit_.is_due()) note_end(*ended);
      const auto* signalled = std::get_if<Signalled>(&event);
      if (signalled && signalled->signal == SIGINT) exit_.interrupt();
      if (keeper_ && signalled && signalled->asks_to_leave()) keeper_->note_danger();
      if (!plan_.many_worlds) continue;
      if (signalled && is_warning(signalled->signal)) runners_.note_warning(signalled->signal);
      for (const Effect& effect : own_machine_.step({current_time()}, std::move(event))) {
        if (const auto* say = std::get_if<Say>(&effect); say && !exit_.is_due())
          output_.say(say->text);
        if (const auto* quit = std::get_if<Quit>(&effect); quit) exit_.note_quit(*quit);
      }
    }
  }

  void note_end(const JobEnded& ended) {
    ended_with_ = ended.status;
    if (plan_.many_worlds && plan_.policy.tells_end && plan_.first_rank == 0 && ended.status != 0)
      output_.say(ended.message);
  }

  void suspend() {
    for (const auto& runner : runners_) runner->signal_leavers(SIGSTOP);
    suspend_self();
    for (const auto& runner : runners_) runner->signal_leavers(SIGCONT);
  }

  void pass_signals_on() {
    for (const auto& [signal, sent_to_all] : bystander_.take(current_time())) {
      for (const auto& runner : runners_) runner->pass_signal_on(signal, sent_to_all);
    }
  }

  void wait() {
    const Time tidy_until = current_time() + kTimeToStartRanks;
    for (const auto& runner : runners_) {
      if (current_time() < tidy_until) runner->tidy();
    }
    Poller poller;
    Duration limit = kTickInterval;
    for (const auto& runner : runners_) limit = std::min(limit, runner->watch(poller));
    if (takes_part()) {
      poller.add(interfaces_.descriptor(), [] {});
      poller.add(fence_command_.descriptor(), [] {});
      poller.add(job_.descriptor(), [] {});
      folder_report_.watch(poller);
    }
    bystander_.watch(poller);
    poller.add(signals_.get(), [this] { take_signals(); });
    poller.add(supervision_.descriptor(), [] {});
    poller.run(limit);
  }

  void take_signals() {
    for (signalfd_siginfo info{}; read(signals_.get(), &info, sizeof info) > 0;) {
      const auto signal = static_cast<int>(info.ssi_signo);
      suspending_ = suspending_ || signal == SIGTSTP;
      if (signal != SIGCHLD) tell_all(Signalled{signal});
      if (signal != SIGCHLD && signal != SIGTSTP) bystander_.note(signal, current_time());
    }
  }

  const Plan& plan_;
  const Descriptor& signals_;
  Output& output_;
  SupervisorLink& supervision_;
  std::deque<Event> events_;  // those that concern the whole node
  FenceCommand fence_command_{plan_, output_, supervision_};
  PeerWatch peers_{plan_};
  Interfaces interfaces_;
  PortWatch ports_;
  DeadPortReport port_report_{plan_, output_};
  FolderReport folder_report_{plan_, supervision_};
  Bystander bystander_;
  JobObserver job_{plan_, events_};
  SlotPool pool_{plan_, job_};
  FenceWaiver fence_waiver_{plan_, supervision_, pool_.ledger()};
  const std::unique_ptr<NodeKeeper> keeper_;
  const NodeServices services_;
  WorldRunners runners_;
  NodeExit exit_{plan_, services_, runners_, fence_waiver_};
  Machine own_machine_{plan_.policy};  // with many worlds; it never has ranks
  std::optional<int> ended_with_;
  bool told_of_outage_ = false;
  bool suspending_ = false;  // once the runners have stopped their ranks
};

Result<int> run_with(const Plan& plan, const Descriptor& signals, const Descriptor& shared) {
  return Scratch::open(plan.dir).and_then([&](std::unique_ptr<Scratch> scratch) {
    const int lock = plan.shared_file.empty() ? -1 : shared.get();
    const size_t slots = plan.many_worlds ? 1 : plan.slots;  // one is for the user's commands
    return Output::open(slots, plan.label, lock).and_then([&](std::unique_ptr<Output> output) {
      WorldOutputs outputs(lock);
      auto input = std::make_unique<InputSource>(shared);
      SupervisorLink supervision(plan.dir, Stake::kMembers);
      auto launcher = std::make_unique<Launcher>(plan, signals, *scratch, *output, outputs, *input,
                                                 supervision);
      const Result<Quit> quit = launcher->run();
      const std::optional<int> ended_with = launcher->ended_with();
      const World world = launcher->world();
      launcher.reset();
      input.reset();
      scratch.reset();  // before the output is waited for
      outputs.finish(plan.policy.stall);
      report_loss(outputs, supervision);
      const bool is_written = output->finish(plan.policy.stall);
      report_loss(*output, supervision);
      supervision.owe_output(false);
      if (!is_written) std::ignore = output.release();
      Result<int> status = quit.and_then(
          [&](Quit how) { return await_exit_status(plan, supervision, how, ended_with, signals); });
      if (status == 0 && !plan.many_worlds) tell_of_success(world, supervision.notice().world);
      return status;
    });
  });
}

}  // namespace

Result<int> run_launcher(const Plan& plan) {
  const sigset_t blocked = block_signals({SIGINT, SIGTERM, SIGHUP, SIGTSTP});
  Descriptor signals(signalfd(-1, &blocked, SFD_NONBLOCK | SFD_CLOEXEC));
  keep_threads_small();
  raise_file_limit();  // each slot takes six
  return claim_node(plan).and_then([&](const Descriptor& /*lock*/) {
    return open_shared_file(plan).and_then(
        [&](const Descriptor& shared) { return run_with(plan, signals, shared); });
  });
}

}  // namespace pset::launch
