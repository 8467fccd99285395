#include "sim/disk_bound.hpp"

namespace pset::sim {
namespace {

// A recovery needs a majority that is readable.
bool tolerates(size_t voters, size_t lost) { return lost + majority_of(voters) <= voters; }

}  // namespace

bool DiskBound::allow_retirement(const Machines& machines) {
  std::set<Machine> leaving = leaving_;
  leaving.insert(machines.begin(), machines.end());
  if (!holds(std::nullopt, leaving)) return false;
  leaving_ = std::move(leaving);
  return true;
}

bool DiskBound::holds(std::optional<Machine> also_lost, const std::set<Machine>& leaving) const {
  const auto lost = [&](Machine machine) {
    return machine == also_lost || cluster_.daemon(machine).disk_lost();
  };
  for (const Machines& voters : cluster_.ledger().electorates()) {
    if (!tolerates(voters.size(), std::ranges::count_if(voters, lost))) return false;
  }
  // The worst roster that may yet come: every sound leaver has gone, and every joiner with a lost
  // disk is in.
  size_t voters = 0;
  size_t lost_voters = 0;
  for (Machine machine = 0; machine < cluster_.size(); ++machine) {
    const bool votes = std::ranges::count(cluster_.voters(), machine) > 0;
    if (lost(machine) || (votes && !leaving.contains(machine))) {
      ++voters;
      lost_voters += lost(machine);
    }
  }
  return tolerates(voters, lost_voters);
}

}  // namespace pset::sim
