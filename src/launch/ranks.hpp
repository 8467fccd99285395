// The processes of a node's ranks, and all that they start. The launcher must be their subreaper.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "launch/process.hpp"

namespace pset::launch {

class Ranks {
 public:
  struct Exited {
    size_t position = 0;  // in the order of starting
    int status = 0;
    bool loaded_mpi = false;
  };
  struct Look {
    size_t position = 0;
    Duration stopped_for{};  // some process of it, without a break
    Duration loaded_for{};   // with an MPI library, without a break
    bool cut_off = false;    // that library can't find us
  };

  // The sessions of the running ranks are kept in `sessions`, which has room for all.
  explicit Ranks(std::span<pid_t> sessions) : sessions_(sessions) {}

  [[nodiscard]] Result<> start(const Command& command);
  [[nodiscard]] size_t size() const { return ranks_.size(); }
  // To each rank's process group. SIGSTOP and SIGCONT also go to what has left the group.
  void signal(int signal);
  // Call it whenever a rank may have entered MPI, or left it.
  void note_in_mpi(size_t position, bool in_mpi);
  // All but those that are dying already, whose status may tell why the world ends. A wrapper whose
  // MPI program has died counts as such.
  void kill_living();
  void kill_all();

  // Reaps every child of ours that has exited. Returns the ranks among them that we didn't kill.
  [[nodiscard]] std::vector<Exited> reap();
  // Once every rank has been reaped, kills our other children but for `spared`. True, and it is
  // empty again, when none is left.
  [[nodiscard]] bool clear(std::span<const pid_t> spared);

  // Looks at each running rank, `elapsed` after the last look; for an MPI library only if `wanted`.
  [[nodiscard]] std::vector<Look> look(Duration elapsed, const std::function<bool(size_t)>& wanted);

 private:
  struct Rank {
    pid_t pid = 0;                // 0 once it has been reaped
    std::optional<pid_t> in_mpi;  // its process that is between MPI_Init and MPI_Finalize
    bool killed = false;
    bool loaded_mpi = false;  // ever
    std::optional<Duration> stopped_for;
    std::optional<Duration> loaded_for;
  };

  std::span<pid_t> sessions_;
  std::vector<Rank> ranks_;
};

}  // namespace pset::launch
