// MPI_Abort ends the job. As a mere crash, it would be repeated by one spare after another.
#pragma once

#include "pset.hpp"
#include "watcher.hpp"

namespace pset::mpi {

// While it exists, an abort ends the job through `process`, unless a fault may have caused it.
class AbortHandler {
 public:
  // Once, after MPI_Init. While there is no handler, an abort ends the job of $PSET_DIR.
  static void prepare_mpi();

  AbortHandler(Process& process, Watcher& watcher);
  ~AbortHandler();

 private:
  static void handle(int code);

  Process& process_;
  Watcher& watcher_;
};

}  // namespace pset::mpi
