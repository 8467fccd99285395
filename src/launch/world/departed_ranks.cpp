#include "launch/world/departed_ranks.hpp"

#include "launch/policy/in_place_recovery.hpp"

namespace pset::launch {

void Leavers::adopt(Remnant remnant) {
  Ranks& ranks = remnants_.emplace_back(std::move(remnant)).ranks;
  ranks.resume_spared();
  if (asked_by_ != 0) ranks.signal(asked_by_);
}

void Leavers::signal(int signal, Time sent_to_all) {
  if (!is_warning(signal) && signal != SIGSTOP && signal != SIGCONT) {
    if (asked_by_ != 0 && signal == SIGINT) asked_for_ = plan_.policy.signalled_grace();
    if (asked_by_ != 0) return;
    asked_by_ = signal;
  }
  for (Remnant& remnant : remnants_) remnant.ranks.signal(signal, sent_to_all);
}

void Leavers::watch(Poller& poller) {
  for (Remnant& remnant : remnants_) {
    remnant.ranks.watch(poller);
    if (remnant.input) remnant.input->watch(poller);
  }
}

void Leavers::serve(Time now) {
  // Time in which we did not run counts against nobody.
  const Duration elapsed = timer_.lap(now);
  if (asked_by_ != 0) asked_for_ += elapsed;
  if (supervision_.notice().ended.value_or(End()).status != 0) signal(SIGTERM);
  remnants_.remove_if([&](Remnant& remnant) { return serve(remnant, now, elapsed); });
}

bool Leavers::serve(Remnant& remnant, Time now, Duration elapsed) {
  Ranks& ranks = remnant.ranks;
  ranks.run_until(kNever);
  if (asked_by_ != 0 && asked_for_ >= plan_.policy.signalled_grace()) ranks.signal(SIGKILL);
  for (const Ranks::Ended& ended : ranks.collect(now)) {
    const auto name = remnant.names.find(ended.position);
    const Verdict& verdict = ended.verdict;
    if (verdict.kind == Ending::Kind::kFinished || name == remnant.names.end()) continue;
    supervision_.note_loss(loss_of_rank(name->second, {verdict.kind, 0, verdict.status}, true));
  }
  std::ignore = ranks.look(now, elapsed);
  if (!ranks.clear()) return false;
  ranks.spare_detached();
  scratch_.remove(remnant.folder);
  return true;
}

}  // namespace pset::launch
