// How signals reach the ranks: warnings, stops, requests to exit and kills.
#include <algorithm>

#include "launch/ranks.hpp"

namespace pset::launch {

void Ranks::owe_to_starting(int signal) {
  for (size_t position = answered_; position < started_; ++position)
    ranks_[position].missed.push_back(signal);
}

void Ranks::signal(int signal, Time sent_to_all) {
  hear_warden();  // the id of a process that has been reaped may be another's
  const bool have_it = answered_ == started_ && answered_at_ < sent_to_all;
  if (is_warning(signal)) {
    for (size_t position = 0; position < ranks_.size(); ++position) {
      ranks_[position].warnings.assume_sent(have_it ? signal : 0);
      warn(position, signal);
      ranks_[position].warnings.assume_sent(0);
    }
    return;
  }
  if (signal == SIGSTOP || signal == SIGCONT) {
    // The end of our own stop undoes nobody else's, unless the ranks are to exit.
    if (signal == SIGCONT && (!stopped_ || asked_)) permit_->ask_to_continue();
    stopped_ = signal == SIGSTOP;
    for (Rank& rank : ranks_) rank.stopped_for.reset();
    if (stopped_) run_until({});
    return;
  }
  const bool asks = signal != SIGKILL;
  if (asks) asked_ = true;
  if (have_it) return;
  owe_to_starting(signal);
  // By group, so that no process that is being forked misses it, and none gets it twice.
  std::set<pid_t> groups;
  std::vector<pid_t> asked = asks ? attached(all_below()).seen : std::vector<pid_t>();
  for (Rank& rank : ranks_) {
    if (rank.is_spared) continue;
    groups.insert(rank.pid);
    if (asks) std::ranges::copy(rank.program.processes(), std::back_inserter(asked));
  }
  for (const pid_t pid : asked) groups.insert(getpgid(pid));
  for (const pid_t group : groups) {
    if (group > 1) kill(-group, signal);
  }
  if (asks) return;
  for (const pid_t pid : all_below()) kill(pid, signal);
}

void Ranks::warn(size_t position, int warning) {
  ranks_[position].warnings.owe(warning);
  give_warnings(ranks_[position]);
}

void Ranks::run_until(Time until) {
  if (stopped_) until = {};
  if (until == permit_->until()) return;
  permit_->set(until);
  warden_->wake();
}

bool Ranks::has_given(int warning) const {
  return std::ranges::any_of(ranks_,
                             [&](const Rank& one) { return one.warnings.has_given(warning); });
}

void Ranks::give_warnings(Rank& rank) {
  if (stopped_ || killing_) return;
  const auto catch_up = [this] { hear_reports(); };
  if (!plan_.warn_wrapper && (rank.program.runs() || rank.program.has_called_init())) {
    rank.warnings.give(rank.program.processes(), false, catch_up);
  } else if (rank.pid != 0 && (plan_.warn_wrapper || !plan_.is_wrapped ||
                               rank.program.history().mpi.stage != Stage::kUnknown)) {
    rank.warnings.give({rank.pid}, true, catch_up);
  }
  if (rank.warnings.has_withheld() && !std::exchange(has_withheld_, true))
    output_.say(kWithheldWarning);
}

void Ranks::kill_living() {
  hear_warden();
  killing_ = true;
  permit_->cancel_starts();  // the walk below finds a child that has passed this already
  owe_to_starting(SIGKILL);
  const auto is_dying = [](pid_t pid) { return state_of(pid).dying; };
  // What has died already may tell why the world ends. What we kill must tell nothing.
  for (Rank& rank : ranks_) {
    if (rank.is_spared) continue;
    rank.program.cut_short(rank.pid == 0 || !is_dying(rank.pid));
  }
  for (const pid_t pid : all_below()) {
    if (!is_dying(pid)) kill(pid, SIGKILL);
  }
}

void Ranks::resume_spared() {
  for (Rank& rank : ranks_) rank.is_spared = false;
  killing_ = false;
  stages_ = [](size_t /*position*/, bool /*afresh*/) { return MpiProgress{Stage::kInitialized}; };
  signal(SIGCONT);
}

}  // namespace pset::launch
