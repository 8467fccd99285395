// The Machine's part from a request to exit until the ranks are gone. ExitOrder has what follows.
#include <csignal>

#include "launch/policy/group_lifecycle.hpp"
#include "os/spawn.hpp"

namespace pset::launch {

using Kind = Ending::Kind;

bool Signalled::asks_to_leave() const { return !is_warning(signal) && signal != SIGTSTP; }

void Machine::on(const JobEnded& ended) {
  job_over_ = true;
  if (!exit_status_ && policy_.tells_end && is_spokesman() && ended.status != 0) {
    effects_.emplace_back(Say{ended.message});
  }
  // Ranks of a world that another has followed never run again.
  if (has_ranks() && !ended.in_our_world) kill_ranks();
  finishing_ = ended.by_program && ended.status == 0 && ended.in_our_world && !exit_status_;
  // No restart can undo a failure any more. In place, InPlaceMachine counts those.
  const Ending last = excused_.value_or(ending_);
  const bool has_failed = last.is_crash() || (last.is_failure() && last.kind != Kind::kUnfinalized);
  if (finishing_ && has_failed && !world_.in_place) fail_after_end(last);
  // Ranks that have had SIGTERM have not finished, whatever they exit with.
  if (finishing_ && winding_down_)
    cut_results_short("the job was ended after this node's ranks had had SIGTERM",
                      status_for(SIGTERM));
  if (!exit_status_) leave(to_exit_status(ended.status), finishing_ ? SIGCONT : SIGTERM);
  if (phase_ == Phase::kStopped) continue_ranks();
}

void Machine::on(const Unfit& unfit) {
  // A node of many worlds tells each of them when it begins to leave.
  if (exit_status_ || (stays_for_finish_ && unfit.why.empty())) return;
  if (policy_.is_one_of_many && unfit.scope == Unfit::Scope::kWorld) return give_up(unfit);
  if (!unfit.why.empty()) effects_.emplace_back(Say{"this node leaves the job: " + unfit.why});
  leave(unfit.status, SIGKILL);
}

void Machine::give_up(const Unfit& unfit) {
  if (std::exchange(has_given_up_, true) || phase_ == Phase::kDeciding) return;
  effects_.emplace_back(EndJob{{unfit.status, unfit.why}});
  if (has_ranks()) return kill_ranks();
  phase_ = Phase::kDeciding;
}

void Machine::on(Signalled signalled) {
  if (is_warning(signalled.signal)) {
    effects_.emplace_back(SignalRanks{signalled.signal});
  } else if (signalled.signal == SIGTSTP) {
    if (phase_ == Phase::kRunning) stop_ranks();
  } else if (stays_for_finish_ && signalled.signal == SIGTERM && !has_ranks()) {
    return;  // they have finished, and the meeting is about to say so
  } else if (signalled.is_ignored && !exit_status_ && !winding_down_ && phase_ != Phase::kKilling) {
    if (!std::exchange(stays_for_finish_, true)) grace_.begin(Grace::Asker::kSignal);
  } else if (!exit_status_ || std::exchange(finishing_, false)) {
    asked_ = !job_over_;  // after the end, ranks that are cut short fail the job
    leave(status_for(signalled.signal), signalled.signal, Grace::Asker::kSignal);
  } else if (signalled.signal == SIGINT && has_ranks()) {
    kill_ranks();
  }
}

// The leaver's new version, or the end of the grace, kills what is left.
void Machine::on(WindDown down) {
  if (phase_ != Phase::kRunning && phase_ != Phase::kStopped) return;
  if (exit_status_ || winding_down_ || stays_for_finish_) return;
  grace_.begin(Grace::Asker::kOtherNode);
  if (down.is_ignored) return;
  winding_down_ = true;
  note({Kind::kOvertaken});
  signal_due_ = kNever;
  effects_.emplace_back(SignalRanks{SIGTERM});
}

void Machine::on(PeersGone /*gone*/) {
  if (!has_ranks()) return;
  if (finishing_)
    return cut_results_short("this node's ranks wait in MPI for ranks that are gone", 1);
  if (exit_status_) return;
  note({Kind::kOvertaken});
  kill_ranks();
}

void Machine::on(NotNeeded /*needless*/) {
  if (std::exchange(finishing_, false)) leave(0, SIGTERM);
}

void Machine::end_grace() {
  if (stays_for_finish_) return leave_unfinished();
  if (!has_ranks() || phase_ == Phase::kKilling) return;
  if (!exit_status_) note({Kind::kOvertaken});
  kill_ranks();
}

void Machine::leave_unfinished() {
  asked_ = true;
  leave(status_for(SIGTERM), SIGKILL);
}

// The slots stay members meanwhile, so no other world starts while these ranks save their state.
void Machine::leave(int status, int signal, Grace::Asker asker) {
  exit_status_ = status;
  stays_for_finish_ = false;
  if (!has_ranks()) return quit();
  if (phase_ == Phase::kKilling || signal == SIGKILL) return kill_ranks();
  grace_.begin(asker);
  effects_.emplace_back(Linger{});
  if (!winding_down_ || signal != SIGTERM) effects_.emplace_back(SignalRanks{signal});
  // Ranks that we have stopped may be of a world that is over, so they still wait for a majority.
  if (phase_ == Phase::kRunning) continue_ranks();
}

// The other ranks may wait for that one in MPI for ever.
void Machine::fail_after_end(const Ending& ending) {
  cut_results_short(fmt::format("rank {} {}, after the job's end", ending.rank, ending.describe()),
                    std::max(to_exit_status(ending.status), 1));
}

void Machine::cut_results_short(std::string_view why, int status) {
  finishing_ = false;
  effects_.emplace_back(Say{std::string(why)});
  leave(status, SIGTERM);
}

void Machine::quit() {
  phase_ = Phase::kOver;
  effects_.emplace_back(Quit{exit_status_.value_or(1), asked_, job_over_});
}

}  // namespace pset::launch
