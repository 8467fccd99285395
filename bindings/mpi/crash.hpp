#pragma once

#include <csignal>
#include <cstdlib>

namespace pset::mpi {

// Ends this rank so that a spare takes its place, and the job goes on.
[[noreturn]] inline void crash() {
  std::raise(SIGKILL);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace pset::mpi
