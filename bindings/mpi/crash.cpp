#include "crash.hpp"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <mutex>

#include "pset.hpp"

namespace pset::mpi {
namespace {

constexpr Timeout kPatience = std::chrono::seconds(1);

pid_t rank_pid = 0;  // a child of it is no rank
std::atomic<bool> is_on = false;
bool is_crashing = false;

// The program's own attachment may have gone by now.
bool has_job_ended() {
  pset_options options = PSET_OPTIONS_INIT;
  options.role = PSET_ROLE_OBSERVER;
  try {
    std::ignore = Process::attach(options, kPatience).latest(kPatience);
    return false;
  } catch (const Error& error) {
    return error.status() == PSET_ENDED;
  }
}

void judge_exit(int status, void* /*unused*/) {
  is_crashing = is_on && (status & 0xff) != 0 && ::getpid() == rank_pid && !has_job_ended();
  if (is_crashing) std::fprintf(stderr, "pset: this rank exits with %d, as a crash\n", status);
}

// A handler that is added this late runs after the libraries' destructors, which flush Fortran's
// units.
[[gnu::destructor]] void crash_last() {
  if (!is_crashing) return;
  ::on_exit(
      [](int /*status*/, void* /*unused*/) {
        std::fflush(nullptr);
        crash();
      },
      nullptr);
}

}  // namespace

void crash() {
  std::raise(SIGKILL);
  std::_Exit(EXIT_FAILURE);
}

void crash_at_failed_exit(bool on) {
  is_on = on;
  static std::once_flag once;
  std::call_once(once, [] {
    rank_pid = ::getpid();
    ::on_exit(judge_exit, nullptr);
  });
}

}  // namespace pset::mpi
