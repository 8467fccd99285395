#include "directory/end_signs.hpp"

#include <algorithm>

namespace pset {
namespace {

using Kind = EndSign::Kind;

// All launchers tell of one warning within this time.
constexpr Duration kSpreadOfAWarning = std::chrono::minutes(1);

bool has(const LoggedWarnings& warnings, int32_t signal) {
  return std::ranges::count(warnings.signals, signal) > 0;
}

void add(LoggedWarnings& warnings, Duration time, int32_t signal) {
  if (!has(warnings, signal)) warnings.signals.push_back(signal);
  warnings.time = time;
}

}  // namespace

bool EndSigns::is_news(Duration time, const EndSign& sign) const {
  switch (sign.kind) {
    case Kind::kWarned:
      return !has(unanswered, sign.signal) || time - unanswered.time >= kSpreadOfAWarning;
    case Kind::kRequeueAsked:
      return !asks_for_requeue;
    case Kind::kSealAwaited:
      return !is_seal_awaited;
    case Kind::kSealGivenUp:
      return !is_seal_given_up;
    case Kind::kGraceOver:
      return !is_grace_over;
  }
  return false;
}

void EndSigns::apply(Duration time, const EndSign& sign) {
  if (sign.kind == Kind::kWarned) add(unanswered, time, sign.signal);
  was_warned = was_warned || sign.kind == Kind::kWarned;
  asks_for_requeue = asks_for_requeue || sign.kind == Kind::kRequeueAsked;
  is_seal_awaited = is_seal_awaited || sign.kind == Kind::kSealAwaited;
  is_seal_given_up = is_seal_given_up || sign.kind == Kind::kSealGivenUp;
  is_grace_over = is_grace_over || sign.kind == Kind::kGraceOver;
}

void EndSigns::apply_late(Duration time, const EndSign& sign) {
  follows_requeue = follows_requeue || sign.kind == Kind::kRequeueAsked;
  if (sign.kind != Kind::kWarned) return;
  apply(time, sign);
  add(inherited, time, sign.signal);
}

void EndSigns::note_commit(Duration before) {
  if (before > unanswered.time) unanswered = {};
  is_seal_awaited = is_seal_given_up = false;
}

EndSigns EndSigns::passed_on(Duration time) const {
  // If a warning has ended two attempts with no loss of members, that is the program's answer.
  const bool is_first_try = inherited.empty() || inherited.time < unanswered.time;
  const bool stands = is_first_try && time - unanswered.time < kLifeOfAWarning;
  const LoggedWarnings standing = stands ? unanswered : LoggedWarnings();
  return {.unanswered = standing,
          .inherited = standing,
          .was_warned = !standing.empty(),
          .follows_requeue = asks_for_requeue};
}

}  // namespace pset
