#include "launch/membership/early_finish.hpp"

namespace pset::launch {

using How = RanksEnded::How;

// Most worlds' ranks finish together, and their launchers have then met before any has told the
// log.
constexpr Duration kTimeToMeet = 2 * kTickInterval;

void EarlyFinish::arrive(Time now, const Ending& ending, bool is_in_doubt, Membership& membership) {
  membership.arrive(ending);
  if (plan_.in_place) return;
  const bool has_finished = ending.kind == Ending::Kind::kFinished && !is_in_doubt;
  ended_ = Ended{has_finished, lacks_nodes() ? now : now + kTimeToMeet};
}

void EarlyFinish::serve(Time now, bool is_all_saved) {
  if (!ended_) return;
  // Our arrival stands if this node is lost, and the job must then not wait for its report.
  // A node of many worlds keeps its stake, which is only for the members that it has at the end.
  if (ended_->has_finished && is_all_saved && !plan_.many_worlds) daemon_.set_stake(Stake::kNone);
  tell(now, *ended_, is_all_saved);
}

bool EarlyFinish::outlives_versions() const {
  return is_current() && !logged().dispensable.empty();
}

bool EarlyFinish::lacks_nodes() const { return is_current() && logged().lacks_nodes; }

bool EarlyFinish::is_current() const { return logged().set == world_.set && logged().current; }

std::optional<How> EarlyFinish::news(const Ended& ended, bool is_all_saved) const {
  // While the world has its version, our arrival asks for a new one, which ends it.
  if (!ended.has_finished) return lacks_nodes() ? std::optional(How::kUnfinished) : std::nullopt;
  return is_all_saved && daemon_.is_logged() ? How::kDispensable : How::kFinished;
}

void EarlyFinish::tell(Time now, Ended& ended, bool is_all_saved) {
  if (const std::optional<Result<>> answer = ended.request.take()) {
    if (*answer) ended.told = ended.asked;
    if (!*answer) ended.tell_at = now + kTimeToMeet;
  }
  if (ended.request.is_out() || now < ended.tell_at || !is_current() || daemon_.notice().ended)
    return;
  const std::optional<How> how = news(ended, is_all_saved);
  if (!how || how <= ended.told) return;
  ended.asked = how;
  submit(ended.request, plan_.dir, {WorldNote{world_.set, RanksEnded{*how, world_.size()}}});
}

}  // namespace pset::launch
