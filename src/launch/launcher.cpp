#include "launch/launcher.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

#include "base/overloaded.hpp"
#include "launch/crew.hpp"
#include "launch/environment.hpp"
#include "launch/slots.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

class Launcher {
 public:
  Launcher(const Plan& plan, Descriptor signals, Scratch& scratch, Relay& relay)
      : plan_(plan),
        signals_(std::move(signals)),
        relay_(relay),
        machine_(plan.policy),
        crew_(plan, scratch, relay, events_) {}

  Result<int> run() {
    Result<std::unique_ptr<Slots>> slots = Slots::open(plan_, events_);
    if (!slots) return tl::unexpected(slots.error());
    slots_ = std::move(*slots);
    while (true) {
      slots_->serve(current_time());
      crew_.serve(current_time());
      events_.emplace_back(Tick{});
      const bool acted = decide();
      if (status_) return *status_;
      if (std::exchange(suspending_, false)) suspend_self();
      if (!acted) wait();
    }
  }

 private:
  // True if anything was done, which may have made more to do.
  bool decide() {
    bool acted = false;
    for (; !events_.empty() && !status_; events_.pop_front()) {
      const Clocks clocks{current_time(), std::chrono::duration_cast<Duration>(
                                              std::chrono::system_clock::now().time_since_epoch())};
      for (const Effect& effect : machine_.step(clocks, std::move(events_.front()))) {
        carry_out(effect);
        acted = true;
      }
    }
    return acted;
  }

  void carry_out(const Effect& effect) {
    std::visit(Overloaded{
                   [&](StartRanks) { crew_.start(machine_.world(), slots_->world_file()); },
                   [&](SignalRanks ranks) { crew_.signal(ranks.signal); },
                   [&](KillRanks) { crew_.kill(current_time()); },
                   [&](const Arrive& arrive) { slots_->arrive(arrive.ending); },
                   [&](Confirm) { slots_->confirm(); },
                   [&](const EndJob& job) { slots_->end_job(job.end); },
                   [&](const Say& say) { relay_.say(say.text); },
                   [&](Quit quit) { status_ = quit.status; },
               },
               effect);
  }

  void wait() {
    crew_.tidy();
    Poller poller;
    crew_.watch(poller);
    poller.add(signals_.get(), [this] { take_signals(); });
    poller.add(slots_->descriptor(), [] {});
    poller.run(std::min(kTickInterval, crew_.longest_wait(current_time())));
  }

  void take_signals() {
    for (signalfd_siginfo info{}; read(signals_.get(), &info, sizeof info) > 0;) {
      const auto signal = static_cast<int>(info.ssi_signo);
      suspending_ = suspending_ || signal == SIGTSTP;
      if (signal != SIGCHLD) events_.emplace_back(Signalled{signal});
    }
  }

  const Plan& plan_;
  Descriptor signals_;
  Relay& relay_;
  std::deque<Event> events_;
  Machine machine_;
  Crew crew_;
  std::unique_ptr<Slots> slots_;
  std::optional<int> status_;
  bool suspending_ = false;  // once the machine has stopped the ranks
};

// A fence has one part for each node.
Result<Descriptor> claim_node(const Plan& plan) {
  const std::filesystem::path path = plan.dir / fmt::format("launcher-{}.lock", plan.set);
  Descriptor lock(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!lock) return fail_errno("write in " + plan.dir.string());
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  return fail(PSET_BAD_ARGUMENT, "{} already has a launcher for {}; start one on each node",
              plan.dir.string(), plan.set);
}

}  // namespace

Result<int> run_launcher(const Plan& plan) {
  const sigset_t blocked = block_signals({SIGINT, SIGTERM, SIGHUP, SIGTSTP});
  Descriptor signals(signalfd(-1, &blocked, SFD_NONBLOCK | SFD_CLOEXEC));
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  rlimit files{};  // each slot takes five
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  forget_other_managers();
  return claim_node(plan).and_then([&](const Descriptor& /*lock*/) {
    return Scratch::open(plan.dir, plan.slots).and_then([&](std::unique_ptr<Scratch> scratch) {
      return Relay::open(plan.slots, plan.label).and_then([&](std::unique_ptr<Relay> relay) {
        Result<int> status = Launcher(plan, std::move(signals), *scratch, *relay).run();
        scratch.reset();  // before the output is waited for
        return status;
      });
    });
  });
}

}  // namespace pset::launch
