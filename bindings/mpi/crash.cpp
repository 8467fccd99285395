#include "crash.hpp"

#include <mpi.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "deaths.hpp"
#include "pset.hpp"

namespace pset::mpi {
namespace {

constexpr Timeout kPatience = std::chrono::seconds(1);

pid_t rank_pid = 0;  // a child of it is no rank
int world_rank = 0;
int world_size = 0;
std::atomic<bool> is_on = false;
void (*last_act)(int, void*) = nullptr;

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

// Behind a wrapper a signal would only become another error. mpirun's children lead their groups.
bool is_wrapped() { return ::getpgrp() != rank_pid; }

// While all stay, mpirun's count can't fill. It survives one error among the last exits, not two.
void leave_with_the_others(int status, void* /*unused*/) {
  std::fflush(nullptr);
  const bool is_failing = (status & 0xff) != 0;
  const bool keeps_status = await_departure_of_all(world_rank, world_size, is_failing);
  if (is_failing && !keeps_status && !is_wrapped()) crash();
}

void judge_exit(int status, void* /*unused*/) {
  const bool is_failing = (status & 0xff) != 0;
  if (::getpid() != rank_pid || !(is_failing || has_any_rank_exited_with_error())) return;
  if (has_job_ended()) {
    last_act = leave_with_the_others;
  } else if (is_failing && is_on) {
    std::fprintf(stderr, "pset: this rank exits with %d, as a crash\n", status);
    last_act = [](int /*status*/, void* /*unused*/) {
      std::fflush(nullptr);
      crash();
    };
  }
}

// A handler that is added this late runs after the libraries' destructors, which flush Fortran's
// units.
[[gnu::destructor]] void act_last() {
  if (last_act != nullptr) ::on_exit(last_act, nullptr);
}

}  // namespace

void crash() {
  std::raise(SIGKILL);
  std::_Exit(EXIT_FAILURE);
}

void crash_if_another_rank_fails() {
  if (!is_wrapped() && has_any_rank_exited_with_error(kPatience)) crash();
}

void watch_exit() {
  rank_pid = ::getpid();
  MPI_Comm_rank(MPI_COMM_WORLD, &world_rank);
  MPI_Comm_size(MPI_COMM_WORLD, &world_size);
  ::on_exit(judge_exit, nullptr);
}

void crash_at_failed_exit(bool on) { is_on = on; }

}  // namespace pset::mpi
