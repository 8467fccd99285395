#include "agreement/patience.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

constexpr Duration kPromptRemembered = std::chrono::seconds(2);  // several of TCP's retries

}  // namespace

void Patience::tick(Time now) {
  const Duration elapsed = now - std::exchange(ticked_at_, now);
  for (Delay* delay : {&seen_.reply, &seen_.outage, &seen_.prompt, &stall_, &overrun_}) {
    delay->lasts -= elapsed;
    if (delay->lasts <= Duration()) *delay = {};
  }
}

// One that is nearly as long shows that the cause is still there.
void Patience::note(Delay& longest, Delay seen) {
  const bool renews = 4 * seen.length >= 3 * longest.length && seen.lasts > longest.lasts;
  if (renews || seen.length > longest.length) longest = seen;
}

void Patience::note_reply(Duration delay) {
  note(seen_.reply, {delay, Delay::kRemembered});
  if (2 * delay <= settings_.beat_interval()) seen_.prompt = {delay, kPromptRemembered};
}

// It must outlast the successor's turn at the same work.
void Patience::note_overrun(Duration length) {
  length = std::min<Duration>(length, std::chrono::minutes(1));
  note(overrun_, {length, Delay::kRemembered + 2 * length});
}

void Patience::adopt(const Delays& told) {
  note(seen_.reply, told.reply);
  note(seen_.outage, told.outage);
  if (told.prompt.lasts > seen_.prompt.lasts) seen_.prompt = told.prompt;
}

Duration Patience::allow_for(Duration delay) const {
  const Duration beat = settings_.beat_interval();
  return std::clamp(2 * delay, beat, 5 * beat);
}

Duration Patience::for_reply() const {
  return allow_for(std::max(seen_.reply.length, stall_.length));
}

Duration Patience::for_path() const { return std::max(of_others(), allow_for(stall_.length)); }

Duration Patience::of_others() const {
  return allow_for((seen_.prompt.lasts > Duration() ? seen_.prompt : seen_.reply).length);
}

Duration Patience::for_election() const {
  return std::max(settings_.election_timeout, 2 * for_reply());
}

Duration Patience::for_kernel() const {
  return std::clamp(2 * seen_.outage.length, settings_.ride_through(),
                    longest_for_kernel(settings_));
}

Duration Patience::for_daemon() const {
  return std::max({settings_.process_timeout, settings_.node_timeout, 2 * for_election()});
}

}  // namespace pset
