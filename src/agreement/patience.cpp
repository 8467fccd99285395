#include "agreement/patience.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

constexpr Duration kQuickestRemembered = std::chrono::seconds(2);  // several of TCP's retries
// Load slows every beat, and some up to so many times more than others. A lost packet slows only
// one.
constexpr int kSpreadUnderLoad = 4;
// Lost packets and two short outages can keep a sound daemon unheard for half as many.
constexpr int kFewestBeatsForADaemon = 30;

}  // namespace

void Patience::tick(Time now) {
  const Duration elapsed = now - std::exchange(ticked_at_, now);
  for (Delay* delay :
       {&seen_.reply, &seen_.outage, &seen_.quickest, &seen_.slowest, &stall_, &overrun_}) {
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
  // By its running clock a starved coordinator's beats are prompt. Every daemon would then take
  // each gap for its own loss, and their calls for help would keep the coordinator starved.
  const bool stalled = std::exchange(stalled_, false);
  const Duration whole = stalled ? delay + stall_.length : delay;
  note(seen_.slowest, {whole, Delay::kRemembered});
  Delay& quickest = seen_.quickest;
  if (stalled || quickest.lasts == Duration() ||
      allow_for(kSpreadUnderLoad * whole) <= allow_for(kSpreadUnderLoad * quickest.length)) {
    quickest = {whole, kQuickestRemembered};
  }
}

// A suspension of a week must not make a Delay that is not valid().
void Patience::note_stall(Duration length) {
  note(stall_, {std::min<Duration>(length, std::chrono::days(1)), Delay::kRemembered});
  stalled_ = true;
}

// It must outlast the successor's turn at the same work.
void Patience::note_overrun(Duration length) {
  length = std::min<Duration>(length, std::chrono::minutes(1));
  note(overrun_, {length, Delay::kRemembered + 2 * length});
}

void Patience::adopt(const Delays& told) {
  note(seen_.reply, told.reply);
  note(seen_.outage, told.outage);
  note(seen_.slowest, told.slowest);
  if (told.quickest.lasts >= seen_.quickest.lasts) seen_.quickest = told.quickest;
}

Duration Patience::load() const {
  if (seen_.quickest.lasts == Duration()) return seen_.slowest.length;
  return std::min(seen_.slowest.length, kSpreadUnderLoad * seen_.quickest.length);
}

Duration Patience::allow_for(Duration delay) const {
  const Duration beat = settings_.beat_interval();
  return std::clamp(2 * delay, beat, 5 * beat);
}

Duration Patience::for_reply() const {
  return allow_for(std::max({seen_.reply.length, load(), stall_.length}));
}

Duration Patience::for_path() const { return std::max(of_others(), allow_for(stall_.length)); }

Duration Patience::of_others() const { return allow_for(load()); }

Duration Patience::for_election() const {
  return std::max(settings_.election_timeout, 2 * for_reply());
}

Duration Patience::for_coordinator() const {
  return std::min(for_election(), settings_.touch_span() - settings_.election_timeout * 3 / 4);
}

Duration Patience::for_kernel() const {
  return std::max(for_kernel_past_arp(), settings_.longest_silence());
}

Duration Patience::for_kernel_past_arp() const {
  return std::clamp(2 * seen_.outage.length, settings_.ride_through(),
                    longest_for_kernel(settings_));
}

Duration Patience::for_daemon(const Settings& settings) {
  return std::max({settings.process_timeout, settings.touch_span(),
                   settings.with_arp(kFewestBeatsForADaemon * settings.beat_interval())});
}

}  // namespace pset
