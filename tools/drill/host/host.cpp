#include "host/host.hpp"

#include <poll.h>
#include <sys/signalfd.h>

#include "history/skips.hpp"

namespace pset::drill {
namespace {

constexpr uint64_t kMostAudited = 5000;  // versions, over all sets
constexpr Nanos kLongestAbsence = std::chrono::seconds(10);
constexpr Nanos kStaleStorm = std::chrono::seconds(1);

bool is_witness(const Job& job, const std::vector<uint32_t>& slots) {
  return job.has_witness(job.node_of(slots.back())) &&
         (slots.back() + 1) % job.cluster.processes_per_node == 0;
}

int open_doorbell() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, kDoorbell);
  return checked(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "open the doorbell");
}

}  // namespace

Host::Host(const HostConfig& config)
    : board_(Board::open(config.board)),
      journal_(config.journal),
      witness_(is_witness(board_.script().job, config.slots)),
      reader_(board_, journal_, config.slots.front(), witness_),
      stage_{board_, journal_, reader_, config.daemon_folder, config.role},
      starvation_(now(), main_thread_run_delay),
      errands_(stage_, starvation_),
      traffic_(stage_, actors_, errands_,
               Random(stage_.job().seed)
                   .stream(config.journal.filename().string(), config.slots.front())),
      doorbell_(open_doorbell()),
      next_order_(board_.shared().orders_posted) {
  for (const uint32_t slot : config.slots) actors_.emplace_back(stage_, slot);
}

void Host::run() {
  answer_doorbell();
  while (true) {
    const Nanos time = now();
    errands_.run_due(time);
    for (Actor& actor : actors_) actor.stop_resting(time);
    take_turns();
    // A host that waits for a slow meeting is idle, but the cores are not.
    const auto rebuilding = [&](const Actor& actor) {
      return board_.slot(actor.slot()).rebuilding.load();
    };
    if (reader_.deadline() <= time && std::ranges::any_of(actors_, rebuilding))
      reader_.postpone(time);
    if (reader_.deadline() <= time) {
      read_views();
      take_turns();
    }
    sleep();
  }
}

bool Host::for_all(bool (Actor::*step)()) {
  bool any = false;
  for (Actor& actor : actors_) any |= (actor.*step)();
  return any;
}

// A call may finish as it starts, with no wake-up to follow, so the last turn is one that does
// nothing.
void Host::take_turns() {
  for (bool busy = true; busy;) {
    journal_.end_batch();
    busy = for_all(&Actor::collect_attach);
    busy |= for_all(&Actor::collect_meetings);
    busy |= for_all(&Actor::collect_view);
    busy |= errands_.collect();
    pass_gate();
    busy |= for_all(&Actor::start_meetings);
    busy |= for_all(&Actor::start_waiting);
  }
}

// The first host to come to a meeting tells the drill, and the next stays away until it has struck.
void Host::pass_gate() {
  Gate& gate = board_.shared().meetings;
  if (!gate.is_closed() || std::ranges::none_of(actors_, &Actor::is_about_to_meet)) return;
  if (!gate.announce() && gate.volunteer()) gate.wait(kLongestAbsence);
}

void Host::sleep() {
  Nanos deadline = std::min(errands_.deadline(), reader_.deadline());
  pset_process* process = nullptr;
  for (const Actor& actor : actors_) {
    deadline = std::min(deadline, actor.deadline());
    if (process == nullptr) process = actor.process();
  }
  pollfd waits[] = {{doorbell_, POLLIN, 0},
                    {process != nullptr ? pset_descriptor(process) : -1, POLLIN, 0}};
  poll_until(deadline, waits);
  if (waits[1].revents != 0) pset_acknowledge(process);
  // Frozen just after the poll, a host has missed the ring that came with its waking.
  if (waits[0].revents != 0 || board_.slot(actors_.front().slot()).woken) answer_doorbell();
}

// The alarm at a refusal's time only measures whether the machine lets this thread run. It does not
// end the wait, or it would hide a library that fails to wake its caller.
void Host::poll_until(Nanos deadline, std::span<pollfd> waits) {
  for (Nanos time = now();;) {
    const Nanos alarm = std::max(time, std::min(deadline, errands_.next_refusal(time)));
    const timespec left = time_until(alarm);
    const int ready =
        ppoll(waits.data(), waits.size(), alarm == kForever ? nullptr : &left, nullptr);
    time = now();
    starvation_.note_wake(time, std::max(time - alarm, Nanos{}));
    if (ready != 0 || time >= deadline) return;
  }
}

void Host::answer_doorbell() {
  signalfd_siginfo ring{};
  std::ignore = read(doorbell_, &ring, sizeof ring);
  for (Actor& actor : actors_) {
    if (board_.slot(actor.slot()).woken.exchange(false)) actor.wake_up();
  }
  if (const Nanos start = board_.shared().start; !load_begun_ && start != Nanos{}) {
    load_begun_ = true;
    traffic_.begin_load(start);
  }
  for (const Order& order : board_.read_orders(next_order_)) obey(order);
}

void Host::obey(const Order& order) {
  switch (order.kind) {
    case Order::Kind::kStorm:
      return errands_.at(order.at, [this, order] {
        if (now() > order.at + kStaleStorm) return;  // this host slept through it
        for (Actor& actor : actors_) {
          if (actor.id() != 0) errands_.latest(actor, order.set, order.occurrence + 1);
        }
      });
    case Order::Kind::kPublish:
      for (Actor& actor : actors_) {
        if (actor.slot() == order.slot) traffic_.publish(actor, order);
      }
      return;
    case Order::Kind::kFinish:
      return finish();
  }
}

void Host::read_views() {
  const std::vector<uint32_t> changed = reader_.read();
  for (Actor& actor : actors_) actor.review_sets(changed);
}

void Host::finish() {
  reader_.read_all();
  const auto actor = std::ranges::find_if(actors_, [](const Actor& one) { return one.id() != 0; });
  if (actor == actors_.end()) return report_finished();
  errands_.latest(*actor, 0, 0, [this, &actor = *actor](const Call& call) {
    witness_&& call.ok() ? audit(actor, 0, 1) : report_finished();
  });
}

void Host::audit(Actor& actor, uint32_t set, uint64_t version) {
  const auto& sets = stage_.job().sets;
  const size_t audited =
      std::ranges::find(sets, SetKind::kScratch, &PlannedSet::kind) - sets.begin();
  for (; actor.held() && set < audited; ++set, version = 1) {
    const uint64_t newest = pset_view_version(actor.held()->view.get(), stage_.name_of(set));
    if (version > newest) continue;
    const uint64_t row = first_in_row(newest);
    const uint64_t next =
        version + 1 + (version < row ? version : newest - row + 1) * audited / kMostAudited;
    return errands_.fetch(actor, Op::kAudit, set, version, [=, this, &actor](const Call& call) {
      audit(actor, set, call.status == PSET_NOT_FOUND ? std::max(next, row) : next);
    });
  }
  report_finished();
}

void Host::report_finished() {
  reader_.read_all();
  for (const Actor& actor : actors_) board_.slot(actor.slot()).finished = true;
}

}  // namespace pset::drill
