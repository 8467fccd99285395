// From the names that a program gives, and a view, to the arguments of MPI's calls.
#pragma once

#include <optional>
#include <stdexcept>
#include <string>
#include <unordered_map>
#include <vector>

#include "pset.hpp"

namespace pset::mpi {

// One communicator, as this process has to ask MPI for it. Ranks are those of MPI_COMM_WORLD.
struct Blueprint {
  std::string tag;
  std::vector<int> local;   // empty if this process is no member
  std::vector<int> remote;  // empty but for an inter-communicator
};

// A version that is of no use, as one with a vacant rank is.
struct MixedLaunches : std::runtime_error {
  using runtime_error::runtime_error;
};

// Both calls throw Refusal for a mistake of the program's.
class Drafter {
 public:
  Drafter(const Process& process, const std::vector<std::string>& names);

  // One blueprint for each name and then one for the meeting's set, from a meeting that this
  // process has attended. Throws MixedLaunches.
  std::vector<Blueprint> draft(const Result& meeting);
  // Those of that meeting's members that are dead to this process's MPI.
  std::vector<uint32_t> lost_members() const;

 private:
  struct Wanted {
    std::string first;
    std::optional<std::string> second;
  };

  void learn_ranks(const Set& whole);
  std::vector<int> ranks_of(const std::string& name, const Result& meeting) const;
  Blueprint draft_one(const Wanted& wanted, const Result& meeting) const;

  const Process& process_;
  std::vector<Wanted> wanted_;
  std::unordered_map<uint32_t, int> world_ranks_;  // of the last meeting's members
};

}  // namespace pset::mpi
