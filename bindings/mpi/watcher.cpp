#include "watcher.hpp"

#include <poll.h>

#include "open_mpi.hpp"

namespace pset::mpi {
namespace {

// Changes come through the descriptor, so the first only bounds the wait for a stop.
constexpr int kIdleSleepMs = 250;
constexpr int kBusySleepMs = 5;
// A program that is still in MPI this long after the revocation is taken to be stuck.
constexpr Timeout kStuckAfter{500};
// mpirun wakes its victim, asks it to end, and then kills it.
constexpr Timeout kTimeToDie{3000};
constexpr Timeout kDaemonPatience{1000};

thread_local bool is_watcher = false;
std::atomic<bool> program_has_waited = false;

int note_waiting() {
  if (!is_watcher) program_has_waited.store(true, std::memory_order_relaxed);
  return 0;
}

void turn_mpi_over() {
  int found = 0;
  MPI_Iprobe(0, 0, MPI_COMM_SELF, &found, MPI_STATUS_IGNORE);
}

}  // namespace

void Watcher::prepare_mpi() { call_while_waiting(note_waiting); }

Watcher::Watcher(Process& process)
    : process_(process), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Watcher::watch(Set whole, std::shared_ptr<Generation> generation) {
  const std::scoped_lock lock(mutex_);
  killed_through_ = whole.version();
  whole_ = std::move(whole);
  generation_ = std::move(generation);
  revoked_.reset();
  look();  // the thread may have heard of the change before there was anything to watch
}

void Watcher::release() {
  const std::scoped_lock lock(mutex_);
  if (!generation_) return;
  generation_->revoke();
  generation_.reset();
  revoked_ = Clock::now();
}

void Watcher::run(const std::stop_token& stop) {
  is_watcher = true;
  pollfd news{.fd = process_.descriptor(), .events = POLLIN};
  bool busy = false;
  while (!stop.stop_requested()) {
    if (::poll(&news, 1, busy ? kBusySleepMs : kIdleSleepMs) > 0) process_.acknowledge();
    const std::scoped_lock lock(mutex_);
    look();
    busy = revoked_.has_value();
    if (!busy) continue;
    turn_mpi_over();
    const bool in_mpi = program_has_waited.exchange(false) && generation_;
    if (!in_mpi) continue;
    if (Clock::now() > *revoked_ + kStuckAfter) kill_the_departed();
    report_the_killed();
  }
}

// Being out of touch is no reason to stop: nobody is evicted while there is no quorum.
void Watcher::look() {
  if (!generation_ || revoked_) return;
  const pset_state state = process_.check(whole_);
  if (state != PSET_STATE_CHANGED && state != PSET_STATE_EVICTED) return;
  generation_->revoke();
  revoked_ = Clock::now();
}

// It reads history, which leaves alone the versions that the program may still look up.
void Watcher::kill_the_departed() {
  try {
    const Set next = process_.history(whole_.name(), killed_through_ + 1, kDaemonPatience).set;
    for (const uint32_t rank : next.diff(whole_)) {
      const uint32_t member = whole_.member(rank);
      if (next.rank(member) || member == process_.id()) continue;
      const uint32_t world_rank = process_.describe(member).rank;
      kill_rank(world_rank);
      dying_.emplace(world_rank, Clock::now());
    }
    ++killed_through_;
  } catch (const Error&) {
    revoked_ = Clock::now();  // there is no newer version, or no daemon, for now
  }
}

void Watcher::report_the_killed() {
  std::erase_if(dying_, [](const auto& victim) {
    const bool dead = Clock::now() > victim.second + kTimeToDie;
    if (dead) report_death(victim.first);
    return dead;
  });
}

}  // namespace pset::mpi
