#include "launch/world/end_watch.hpp"

#include <sysexits.h>

#include "launch/membership/async_calls.hpp"

namespace pset::launch {
namespace {

using Kind = EndSign::Kind;

// A scheduler's signal may reach the last launcher so much later than the first.
constexpr Duration kSlowestSignal = std::chrono::seconds(30);
constexpr Duration kMeasureInterval = std::chrono::milliseconds(500);

}  // namespace

void EndWatch::begin(Time now, const SetName& attempt) {
  attempt_ = attempt;
  began_ = now;
  was_warned_ = has_asked_for_requeue_ = false;
  facts_ = {};
  quiet_for_ = {};
}

// A warning that finds no ranks is told when the next ones start. But a spare's would be dropped as
// one for ranks that ran elsewhere, and those may have been lost just before it came.
void EndWatch::note_warning(int warning) {
  const WorldState& state = daemon_.notice().state_of(plan_.set);
  if (crew_.has_living_ranks() && !attempt_.name.empty()) {
    was_warned_ = true;
    untold_.insert({attempt_, {Kind::kWarned, warning}});
  } else if (state.current && state.set != attempt_ && !crew_.has_ranks()) {
    untold_.insert({state.set, {Kind::kWarned, warning}});
  }
}

// If the signal is slow to spread, the world may have restarted in its midst, and the new ranks
// have no handler yet. The answer of their predecessors then stands.
void EndWatch::note_signal(Time now) {
  is_signalled_ = true;
  if (now - began_ < kSlowestSignal && logged().signs.follows_requeue && !plan_.in_place)
    ask_for_requeue();
}

// In place, a rank's exit waits for all other ranks.
bool EndWatch::has_exit_with_75() const {
  const auto is_exiting = [](const RankEntry& rank) { return rank.asks_for_requeue.load(); };
  return crew_.has_exit_with(EX_TEMPFAIL) ||
         (plan_.in_place &&
          std::ranges::any_of(std::span(plan_.board->ranks).first(plan_.slots), is_exiting));
}

void EndWatch::ask_for_requeue() {
  if (!std::exchange(has_asked_for_requeue_, true))
    untold_.insert({attempt_, {Kind::kRequeueAsked}});
}

void EndWatch::serve(Time now, bool is_overdue) {
  if (attempt_.name.empty()) return tell(now);
  was_warned_ = was_warned_ || logged().signs.was_warned;
  if ((are_ranks_asked() || was_warned_) && has_exit_with_75()) ask_for_requeue();
  follow_seal(now, is_overdue);
  tell(now);
}

// A node whose ranks have all sealed has nothing to judge, since the commit needs only copies.
// Any other node knows best whether its ranks are still on their way to that seal.
void EndWatch::follow_seal(Time now, bool is_overdue) {
  const Duration elapsed = timer_.lap(now);
  const EndSigns& signs = logged().signs;
  const Keeper* keeper = crew_.keeper();
  const bool has_sealed = keeper && keeper->unsettled();
  const bool waits = keeper && !has_sealed && (signs.is_seal_awaited || are_ranks_asked());
  quiet_for_ = waits ? quiet_for_ + elapsed : Duration();
  if (waits && now >= measure_at_) {
    measure_at_ = now + kMeasureInterval;
    const uint64_t written = crew_.size_of_next_checkpoint();
    if (std::exchange(written_, written) != written) quiet_for_ = {};
  }
  const bool is_writing = waits && quiet_for_ < plan_.policy.grace;
  // A dispensable node has no rank left that could seal, and may be gone.
  const bool may_commit = !signs.is_seal_given_up && logged().dispensable.empty();
  facts_ = {.is_saving = (has_sealed || is_writing) && may_commit,
            .do_others_wait = signs.is_grace_over};
  crew_.await_seals(may_commit);

  const auto tell_if = [&](bool holds, Kind kind) {
    if (holds && signs.is_news({}, {kind}) && logged().set == attempt_)
      untold_.insert({attempt_, {kind}});
  };
  // At a time limit, the other ranks may need the rest of a long step.
  const bool is_time_up = (is_signalled_ || signs.asks_for_requeue) && !logged().is_winding_down();
  const Duration patience = is_time_up ? plan_.policy.signalled_grace() : plan_.policy.grace;
  tell_if(crew_.holds_back_an_exit() || (is_overdue && has_sealed), Kind::kSealAwaited);
  tell_if(signs.is_seal_awaited && waits && quiet_for_ >= patience, Kind::kSealGivenUp);
  tell_if(is_overdue && (!facts_.is_saving || !crew_.has_ranks()), Kind::kGraceOver);
}

void EndWatch::tell(Time now) {
  if (const std::optional<Result<>> answer = request_.take()) {
    if (*answer || !is_passing(answer->error().status)) untold_.erase(telling_);
    tell_at_ = *answer ? now : now + kTickInterval;
  }
  if (untold_.empty() || request_.is_out() || now < tell_at_) return;
  telling_ = *untold_.begin();
  submit(request_, plan_.dir, {WorldNote{telling_.first, telling_.second}});
}

bool EndWatch::owes_requeue() const {
  return untold_.contains({attempt_, {Kind::kRequeueAsked}}) && !logged().signs.asks_for_requeue &&
         !daemon_.notice().ended;
}

void EndWatch::report_unheard() {
  if (owes_requeue())
    output_.say("a rank has exited with 75, but the job's log may not have heard of that");
}

const WorldState& EndWatch::logged() const {
  static const WorldState kNone;
  const WorldState& state = daemon_.notice().state_of(plan_.set);
  return state.set == attempt_ ? state : kNone;
}

}  // namespace pset::launch
