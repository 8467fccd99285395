#include "check/absences.hpp"

namespace pset::drill {
namespace {

using namespace std::chrono_literals;

// The coordinator records absences once a seat has been silent for this long.
constexpr int kGoneInTimeouts = 3;
// On top of that: for an election, since the coordinator may be among the silent, and a commit.
constexpr Nanos kRecordingTime = 2s;
// With slower disks, that may not be enough.
constexpr Nanos kHarmlessSync = 100ms;

bool may_have_quorum(const Situation& situation) {
  const std::vector<bool> minority = situation.in_minority();
  for (uint32_t node = 0; node < minority.size(); ++node) {
    if (situation.node(node).runs() && !minority[node]) return true;
  }
  return false;
}

}  // namespace

Absences::Absences(Nanos node_timeout, std::vector<Periods> silences)
    : timeout_(node_timeout), silences_(std::move(silences)), seats_(silences_.size()) {}

void Absences::pass(const Situation& situation, Period period, const std::vector<bool>& connected,
                    uint32_t roster) {
  time_ = period.until;
  const std::vector<bool> reaches = situation.reaches_majority();
  for (uint32_t node = 0; node < seats_.size(); ++node) {
    const Situation::Node& state = situation.node(node);
    const bool sound = reaches[node] && !state.is_lossy() && state.sync_delay <= kHarmlessSync;
    const bool serves = sound && connected[node];
    Seat& seat = seats_[node];
    if (serves != (seat.serving_since != kForever)) steady_since_ = period.from;
    track(seat.troubled_since, state.joined && !sound, period);
    track(seat.serving_since, serves, period);
    if (seat.serving_since + kAdmissionTime <= time_) seat.possible = false;
  }
  if (may_have_quorum(situation)) note_possible();
  note_sure(situation, roster);
}

// The first seat to be gone takes along all that are judged silent. As for evictions, half of each
// timeout is taken to be enough.
void Absences::note_possible() {
  const auto troubled_for = [&](const Seat& seat) { return time_ - seat.troubled_since; };
  const auto is_gone = [&](const Seat& seat) {
    return troubled_for(seat) > kGoneInTimeouts * timeout_ / 2;
  };
  if (std::ranges::none_of(seats_, is_gone)) return;
  for (Seat& seat : seats_) seat.possible |= troubled_for(seat) > timeout_ / 2;
}

// A new coordinator counts silence from the start, and a daemon that is neither serving nor silent
// may be the coordinator, or take up the room for absences. So there must be none such.
void Absences::note_sure(const Situation& situation, uint32_t roster) {
  Period steady{steady_since_, time_};
  std::vector<std::pair<Seat*, Nanos>> silent_until;
  for (uint32_t node = 0; node < seats_.size(); ++node) {
    if (!situation.node(node).joined || seats_[node].serving_since != kForever) continue;
    const std::optional<Period> silence = silences_[node].last_by(time_ - Nanos(1));
    if (!silence) return;
    steady = steady.within(*silence);
    silent_until.emplace_back(&seats_[node], silence->until);
  }
  if (silent_until.size() > most_absent(roster)) return;
  if (steady.until - steady.from < kGoneInTimeouts * timeout_ + kRecordingTime) return;
  for (const auto& [seat, until] : silent_until) seat->sure_until = until;
}

}  // namespace pset::drill
