#include "detector/burst.hpp"

#include <algorithm>

#include "base/px.hpp"
namespace pset {
namespace {

// Deaths with one cause reach the coordinator within this part of the quiet time.
constexpr int kLullsInAQuietTime = 30;
// A repair takes about ten Beats' time, and one that a second death overtakes half as much again.
// So a first death waits for this part of a Beat's time.
constexpr int kFirstLullsInABeat = 4;
// Every lone crash pays for that wait, so it is also kept to this part of a later lull.
constexpr int kFirstLullsInALull = 10;
// A burst ends before its limit by at most this part of it.
constexpr int kEndsInALimit = 10;
// Each look-up walks all sets, and each step walks the deaths that were looked up.
constexpr size_t kMostLookedUp = 256;

}  // namespace

void Burst::add(Time now, const Death& death) {
  if (taken_.contains(death.process)) return;
  const auto [known, fresh] = held_.try_emplace(death.process, Held{death.cause, now});
  Held& held = known->second;
  // A crash outranks a freeze, which a hold would excuse.
  if (death.cause == Cause::kCrashed) held.cause = death.cause;
  if (!fresh) return;
  oldest_ = std::min(oldest_, now);
  extend(job_, now);
  crowd_ |= held_.size() > kMostLookedUp;
  if (!crowd_) held.sets = sets_of_(death.process);
  for (const std::string& set : held.sets) extend(streaks_[set], now);
  end_long_burst(now, held);
}

// In a crash loop a meeting can hold only between two deaths. The limit may fall just before one,
// every time, so a death that comes shortly before the limit ends the wait for quiet.
void Burst::end_long_burst(Time now, const Held& newest) {
  const Time long_ago = now - limit_ + std::min(quiet_, limit_ / kEndsInALimit);
  if (oldest_ > long_ago) return;
  bool is_long = false;
  std::set<std::string> sets;
  for (const auto& [process, held] : held_) {
    if (std::ranges::find_first_of(held.sets, newest.sets) == held.sets.end()) continue;
    is_long |= held.since <= long_ago;
    sets.insert(held.sets.begin(), held.sets.end());
  }
  if (!is_long) return;
  for (const std::string& set : sets) {
    uint32_t& publications = streaks_.at(set).publications;
    publications = std::min(publications, 1U);
  }
}

void Burst::extend(Streak& streak, Time now) const {
  if (now >= streak.last + quiet_) streak.publications = 0;
  streak.last = now;
}

Time Burst::calm_at(const Streak& streak) const {
  const Duration lull = quiet_ / kLullsInAQuietTime;
  if (streak.publications == 0 && px(2)) return streak.last;
  if (streak.publications == 0)
    return streak.last + std::min(beat_time_ / kFirstLullsInABeat, lull / kFirstLullsInALull);
  return streak.last + (streak.publications == 1 ? lull : quiet_);
}

// Only a burst that has shown itself waits for silent nodes, which at peak are mostly just stalled.
bool Burst::is_calm(const Streak& streak, Time now, Signs signs) const {
  return now >= calm_at(streak) && !(signs.suspects && streak.publications > 1);
}

bool Burst::is_due(const Held& held, Time now, Signs signs) const {
  if (held.sets.empty()) return is_calm(job_, now, signs);
  return std::ranges::all_of(
      held.sets, [&](const std::string& set) { return is_calm(streaks_.at(set), now, signs); });
}

Time Burst::limit_at() const {
  const Time since = std::min(oldest_, judged_since_);
  return since == kNever ? kNever : since + (quiet_ == Duration() ? Duration() : limit_);
}

std::optional<std::vector<Death>> Burst::take(Time now, Signs signs) {
  judged_since_ = signs.judged ? std::min(judged_since_, now) : kNever;
  if (held_.empty()) {
    oldest_ = kNever;
    crowd_ = false;
    std::erase_if(streaks_, [&](const auto& named) { return now >= named.second.last + quiet_; });
  }
  // A verdict needs no quiet time: a node that failed with it would have been late for a while.
  const bool hasty = now < hasty_until_ && (signs.judged || !held_.empty());
  const bool all = hasty || now >= limit_at() || (signs.judged && !signs.suspects) ||
                   (crowd_ && is_calm(job_, now, signs));
  const auto due = [&](const auto& death) { return is_due(death.second, now, signs); };
  if (!all && (crowd_ || std::ranges::none_of(held_, due))) return std::nullopt;

  std::vector<Death> deaths;
  std::set<std::string> changed;
  taken_since_ = std::min(now, judged_since_);
  oldest_ = judged_since_ = kNever;
  crowd_ = false;
  for (const auto& [process, held] : held_) {
    // A dead spare always goes along, or the repair might choose it.
    if (all || held.sets.empty() || is_due(held, now, signs)) {
      deaths.push_back({process, held.cause});
      taken_since_ = std::min(taken_since_, held.since);
      changed.insert(held.sets.begin(), held.sets.end());
    } else {
      oldest_ = std::min(oldest_, held.since);
    }
  }
  for (const Death& death : deaths) {
    held_.erase(death.process);
    taken_.insert(death.process);
  }
  for (const std::string& set : changed) ++streaks_.at(set).publications;
  ++job_.publications;
  return deaths;
}

void Burst::drop(const std::function<bool(Cause)>& is_spared) {
  std::erase_if(held_, [&](const auto& death) { return is_spared(death.second.cause); });
}

Time Burst::deadline(Time now) const {
  Time deadline = limit_at();
  if (held_.empty()) return deadline;
  const auto consider = [&](const Streak& streak) {
    if (now < calm_at(streak)) deadline = std::min(deadline, calm_at(streak));
  };
  consider(job_);
  for (const auto& [set, streak] : streaks_) consider(streak);
  return deadline;
}

}  // namespace pset
