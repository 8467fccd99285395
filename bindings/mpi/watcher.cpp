#include "watcher.hpp"

#include <poll.h>

#include "obituary.hpp"

namespace pset::mpi {
namespace {

// Changes come through the descriptor, so the first only bounds the wait for a stop.
constexpr int kIdleSleepMs = 250;
constexpr int kBusySleepMs = 5;
// Most interruptions need no burial, and mpirun reports a real death by itself.
constexpr Timeout kBurialDelay{100};
constexpr Timeout kDaemonPatience{1000};

void turn_mpi_over() {
  int found = 0;
  MPI_Iprobe(0, 0, MPI_COMM_SELF, &found, MPI_STATUS_IGNORE);
}

}  // namespace

Watcher::Watcher(Process& process)
    : process_(process), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Watcher::watch(Set whole, std::shared_ptr<Generation> generation) {
  const std::scoped_lock lock(mutex_);
  buried_through_ = whole.version();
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
  pollfd news{.fd = process_.descriptor(), .events = POLLIN};
  bool busy = false;
  while (!stop.stop_requested()) {
    if (::poll(&news, 1, busy ? kBusySleepMs : kIdleSleepMs) > 0) process_.acknowledge();
    const std::scoped_lock lock(mutex_);
    look();
    busy = revoked_.has_value();
    if (busy) turn_mpi_over();
    if (busy && generation_ && Clock::now() > *revoked_ + kBurialDelay) bury_the_departed();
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
void Watcher::bury_the_departed() {
  try {
    const Set next = process_.history(whole_.name(), buried_through_ + 1, kDaemonPatience).set;
    for (const uint32_t rank : next.diff(whole_)) {
      const uint32_t member = whole_.member(rank);
      if (next.rank(member) || member == process_.id()) continue;
      tell_mpi_of_death(process_.describe(member).rank);
    }
    ++buried_through_;
  } catch (const Error&) {
    revoked_ = Clock::now();  // there is no newer version, or no daemon, for now
  }
}

}  // namespace pset::mpi
