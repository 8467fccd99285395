#include "daemon/missing_supervisors.hpp"

#include <algorithm>

#include "directory/needs.hpp"

namespace pset {
namespace {

using Harm = MissingSupervisors::Harm;
using supervision::Standing;

Harm harm_of(const Charge& charge, const Directory& directory) {
  if (charge.stake == Stake::kResults) return Harm::kLoss;
  const ProcessTable& table = directory.processes();
  Harm harm = Harm::kNone;
  for (const ProcessId process : charge.processes) {
    const bool is_member = table.is_live(process) && !table.is_spare(process);
    if (is_member ? directory.ended().has_value() : table.departure(process) == Cause::kLeft)
      return Harm::kLoss;
    // A log that lags may not know of the process yet.
    if (is_member || (!table.is_live(process) && !table.departure(process))) harm = Harm::kPossible;
  }
  return harm;
}

}  // namespace

std::vector<ProcessId> processes_of(const std::vector<supervision::Rank>& ranks) {
  std::vector<ProcessId> processes;
  for (const supervision::Rank& rank : ranks) {
    if (rank.programs.empty() && rank.standing >= Standing::kMember)
      processes.push_back(id_of_rank(rank.label.rank));
    for (const supervision::Program& program : rank.programs) {
      if (program.standing == Standing::kMember || &program == &rank.programs.back())
        processes.push_back(program.process);
    }
  }
  return processes;
}

void MissingSupervisors::note_arrival(pid_t supervisor, std::string_view memo) {
  returned_.insert(supervisor);
  Memo handed = decode<Memo>(memo).value_or(Memo());
  if (handed.written > earlier_.written) earlier_ = std::move(handed);
  std::erase_if(earlier_.charges,
                [&](const Charge& charge) { return returned_.contains(charge.supervisor); });
}

Harm MissingSupervisors::harm(const Directory& directory, NodeId self) {
  Harm worst = Harm::kNone;
  for (std::vector<Charge>* charges : {&earlier_.charges, &dead_}) {
    std::erase_if(*charges, [&](const Charge& charge) {
      const Harm harm = harm_of(charge, directory);
      worst = std::max(worst, harm);
      return harm == Harm::kNone;
    });
  }
  if (earlier_.written != Duration() || inherited_ == Stake::kNone) return worst;
  // None has come back. New ones, as of a requeued script, can't vouch for the old ones' processes.
  Charge all{.stake = inherited_};
  if (directory.ended()) {
    for (const ProcessId process : directory.live_processes_on(self)) {
      if (!attached_.contains(process)) all.processes.push_back(process);
    }
  }
  return std::max(worst, harm_of(all, directory));
}

std::string MissingSupervisors::write_memo(Time now, std::vector<Charge> present) {
  std::erase_if(present, [](const Charge& charge) { return charge.stake == Stake::kNone; });
  for (const std::vector<Charge>* missing : {&earlier_.charges, &dead_})
    present.insert(present.end(), missing->begin(), missing->end());
  if (own_.written == Duration() || present != own_.charges)
    own_ = {now.time_since_epoch(), std::move(present)};
  return encode(own_);
}

}  // namespace pset
