#pragma once

#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>

namespace pset::mpi {

// Ends this rank so that a spare takes its place, and the job goes on.
[[noreturn]] inline void crash() {
  std::raise(SIGKILL);
  std::_Exit(EXIT_FAILURE);
}

// A rank that has waited this long in revoked calls, with no message moving, will never get out.
constexpr std::chrono::seconds kHopelessAfter(15);

[[noreturn]] inline void drop_out(const char* why) {
  std::fprintf(stderr, "pset: %s, and MPI does not let go of it\n", why);
  crash();
}

}  // namespace pset::mpi
