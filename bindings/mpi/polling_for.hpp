// All of Open MPI's waits and tests come down to the same poll. The calls that may need no other
// rank say here what they poll for, so that the watcher does not take them for stuck.
#pragma once

#include <mpi.h>

#include <span>

namespace pset::mpi {

// Whether this process is its only member. False for a null pointer.
bool is_alone_in(MPI_Comm comm);

// Holds for this thread's polls while it exists. The outermost one counts, since a poll also works
// for other calls.
class PollingFor {
 public:
  explicit PollingFor(std::span<const MPI_Request> requests);
  // A null pointer stands for ranks that are not known.
  explicit PollingFor(MPI_Comm comm);
  explicit PollingFor(MPI_Win window);
  PollingFor(const PollingFor&) = delete;
  PollingFor& operator=(const PollingFor&) = delete;
  ~PollingFor();

  // Within a poll: whether this thread's call may be waiting for another rank.
  static bool other_ranks();
  // The same, unless that wait is known to be on communicators that are not revoked.
  static bool revoked_call();

 private:
  std::span<const MPI_Request> requests_;
  MPI_Comm comm_ = MPI_COMM_SELF;
};

}  // namespace pset::mpi
