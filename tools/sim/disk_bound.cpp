#include "sim/disk_bound.hpp"

namespace pset::sim {
namespace {

// A recovery needs a majority that is readable.
bool tolerates(size_t voters, size_t lost) { return lost + majority_of(voters) <= voters; }

}  // namespace

DiskBound::DiskBound(Cluster& cluster) : cluster_(cluster) {
  cluster_.on_send = [this](const Message& message) { note(message); };
}

// Who answers the operator is up to the network, so only the wave itself can tell.
void DiskBound::note(const Message& message) {
  const auto* down = std::get_if<Down>(&message.body);
  const auto* vouch = down ? std::get_if<Vouch>(&down->wave->question) : nullptr;
  if (!vouch || vouch->seats.empty()) return;
  const Roster& roster = cluster_.ledger().roster();
  Machines silent;
  (roster.voters() - vouch->seats).for_each([&](NodeId seat) {
    silent.push_back(machine_at(roster.host(seat).address));
  });
  if (!allows_recovery_without(silent)) throw BeyondTheBound();
  // The next entry may have had its votes before this wave.
  for (const Machine machine : silent) {
    ignored_until_[machine] = cluster_.ledger().last().next().next();
  }
}

bool DiskBound::is_ignored(Machine machine) const {
  const auto found = ignored_until_.find(machine);
  return found != ignored_until_.end() && cluster_.ledger().last() < found->second;
}

bool DiskBound::allows_recovery_without(const Machines& silent) const {
  return cluster_.select(&Daemon::disk_lost).empty() || holds(silent, leaving_);
}

bool DiskBound::allow_retirement(const Machines& machines) {
  std::set<Machine> leaving = leaving_;
  leaving.insert(machines.begin(), machines.end());
  if (!holds({}, leaving)) return false;
  leaving_ = std::move(leaving);
  return true;
}

bool DiskBound::holds(const Machines& also_lost, const std::set<Machine>& leaving) const {
  const auto lost = [&](Machine machine) {
    return std::ranges::count(also_lost, machine) != 0 || is_ignored(machine) ||
           cluster_.daemon(machine).disk_lost();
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
  if (!tolerates(voters, lost_voters)) return false;
  if (!cluster_.has_quick_expiry()) return true;
  // Sound voters may expire too, until the roster is as small as it has any right to be.
  const Roster& roster = cluster_.ledger().roster();
  const size_t least = roster.voters().count() - roster.surplus();
  return least > leaving.size() && tolerates(least - leaving.size(), lost_voters);
}

}  // namespace pset::sim
