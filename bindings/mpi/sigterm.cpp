#include "sigterm.hpp"

#include <dlfcn.h>
#include <poll.h>
#include <sysexits.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "deadline.hpp"

// libpset has these for this library alone; see client/mpi_exports.cpp.
extern "C" void pset_call_before_detach(void (*wait)());
extern "C" void pset_call_before_leave(void (*wait)(bool is_patient));

// All of this but what an exit or a leave calls may run in the signal's handler.
namespace pset::mpi {
namespace {

constexpr int kLookIntervalMs = 10;
constexpr Clock::time_point kNotYet = Clock::time_point::max();

RankBoard* board = nullptr;
RankEntry* entry = nullptr;
pid_t rank_pid = 0;  // a child after fork is no member
std::atomic<Clock::time_point> terminated_at = kNotYet;
std::atomic<int> duties = 0;
std::atomic<uint64_t> warned_for = 0;  // the last of the board's `winding_down`
// The preloaded library sets this, whoever handles the signal. Null without that library.
const std::atomic<bool>* was_signalled = nullptr;

bool is_terminated() { return terminated_at.load() != kNotYet; }

bool is_anybody_saving() { return board->is_leaving || board->winding_down != 0; }

// A scheduler may signal the launcher last. If it gets no signal, this death is a crash.
bool may_die(Clock::time_point signalled_at = terminated_at) {
  if (!is_anybody_saving())
    return Clock::now() - signalled_at >= Timeout(board->signal_spread_ms.load());
  entry->is_done = true;
  return board->may_go;
}

void die() {
  std::signal(SIGTERM, SIG_DFL);
  ::kill(::getpid(), SIGTERM);
}

// The launcher kills the rank at the end of the grace.
void await_death() {
  while (!may_die()) ::poll(nullptr, 0, kLookIntervalMs);
  die();
}

sighandler_t current_handler() {
  struct sigaction action {};
  ::sigaction(SIGTERM, nullptr, &action);
  return action.sa_handler;
}

void on_sigterm(int /*signal*/) {
  // The program's handler may call the one that it has replaced, and expects no death of that.
  if (current_handler() != on_sigterm) return;
  if (::getpid() != rank_pid) return die();
  Clock::time_point first = kNotYet;
  terminated_at.compare_exchange_strong(first, Clock::now());
  if (duties == 0) await_death();
}

bool is_asked_to_exit() {
  return is_anybody_saving() || (was_signalled != nullptr && *was_signalled);
}

// The exit itself may never come, if another rank hangs until the scheduler kills them all.
void note_exit(int status, void* /*unused*/) {
  if (::getpid() == rank_pid && status == EX_TEMPFAIL && is_asked_to_exit())
    entry->asks_for_requeue = true;
}

// The program may answer that signal by leaving, which must not pass for a finish.
void die_if_wound_down() {
  if (warned_for != 0 && board->wound_down == warned_for) die();
}

void follow_wind_down() {
  die_if_wound_down();
  const uint64_t world = board->winding_down;
  if (world == 0 || !entry->at_work) return;
  const sighandler_t handler = current_handler();
  if (handler == on_sigterm || handler == SIG_DFL || handler == SIG_IGN) {
    if (warned_for != world) entry->is_done = true;  // or else its handler has unset itself
  } else if (warned_for.exchange(world) != world) {
    ::kill(rank_pid, SIGTERM);
  }
}

void stay_at_exit() {
  if (::getpid() != rank_pid) return;
  if (is_terminated()) return await_death();
  if (!is_asked_to_exit()) return;
  std::fflush(nullptr);
  const Clock::time_point began = Clock::now();
  while (!may_die(began)) ::poll(nullptr, 0, kLookIntervalMs);
}

void stay_at_leave(bool is_patient) {
  if (is_patient || warned_for != 0) stay_at_exit();
  die_if_wound_down();
}

}  // namespace

void put_off_death(RankBoard& shared, RankEntry& own) {
  board = &shared;
  entry = &own;
  rank_pid = ::getpid();
  using Follow = const std::atomic<bool>*();
  if (void* const follow = ::dlsym(RTLD_DEFAULT, "pset_follow_sigterm"))
    was_signalled = reinterpret_cast<Follow*>(follow)();
  own.asks_for_requeue = false;
  std::atexit(stay_at_exit);
  ::on_exit(note_exit, nullptr);          // so this runs first
  pset_call_before_detach(stay_at_exit);  // as a destructor does on the way out of main()
  pset_call_before_leave(stay_at_leave);
  if (current_handler() == SIG_DFL) std::signal(SIGTERM, on_sigterm);
}

SigtermDuty::SigtermDuty() { ++duties; }

SigtermDuty::~SigtermDuty() {
  if (--duties == 0 && is_terminated()) await_death();
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): only a holder may call it
void SigtermDuty::serve() const {
  if (is_terminated() && may_die()) die();
  if (board != nullptr) follow_wind_down();
}

}  // namespace pset::mpi
