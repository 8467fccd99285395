#include "daemon/triage.hpp"

#include "base/overloaded.hpp"
#include "overlay/tree_link.hpp"

namespace pset {
namespace {

Haste haste_of_wave(const Wave& wave) {
  return std::visit(
      Overloaded{[](const Append&) { return Haste::kAlways; },
                 [](const Decision&) { return Haste::kAlways; },
                 [](const PreVote&) { return Haste::kAlways; },
                 [](const Vote&) { return Haste::kAlways; },
                 [](const Beat& beat) { return beat.routine ? Haste::kUnderLoss : Haste::kNone; },
                 [](const auto&) { return Haste::kNone; }},
      wave.question);
}

bool brings_entry(const Wave& wave) { return wave.segment() && !wave.segment()->entries.empty(); }

// Most daemons are leaves, and each watch costs a timer. A leaf's lost Beat delays nobody else, and
// its lost entry is copied with the Decision that follows.
Haste haste_of_down(const Down& down, bool large) {
  const Haste haste = haste_of_wave(*down.wave);
  if (down.arc.end - down.arc.begin > 1) return haste;
  if (haste == Haste::kUnderLoss) return Haste::kUnderHeavyLoss;
  return large && brings_entry(*down.wave) ? Haste::kNone : haste;
}

Haste haste_of_parcel(const Upward& upward) {
  const bool only_asks = upward.number == 0 && upward.hurry == Index();
  return only_asks || upward.is_bulk() ? Haste::kNone : Haste::kAlways;
}

}  // namespace

void Triage::note_received(const Message& message) {
  const auto* down = std::get_if<Down>(&message.body);
  if (down == nullptr || !down->wave->wants_reply()) return;
  const Haste haste = haste_of_wave(*down->wave);
  if (brings_entry(*down->wave)) entry_ = down->wave->id;
  if (haste == Haste::kUnderLoss) beat_ = down->wave->id;
  if (haste == Haste::kAlways) rounds_[rounds_noted_++ % rounds_.size()] = down->wave->id;
}

Haste Triage::haste_of_reply(const Up& up, bool large) const {
  const bool of_leaf = up.tally.alive.count() <= 1;
  if (of_leaf && large && up.wave == entry_) return Haste::kNone;
  if (std::ranges::count(rounds_, up.wave) != 0) return Haste::kAlways;
  if (up.wave != beat_) return Haste::kNone;
  return of_leaf ? Haste::kUnderHeavyLoss : Haste::kUnderLoss;
}

Haste Triage::haste_of(const Message& message, bool large) const {
  return std::visit(Overloaded{[&](const Down& down) { return haste_of_down(down, large); },
                               [&](const Up& up) { return haste_of_reply(up, large); },
                               [](const Upward& upward) { return haste_of_parcel(upward); },
                               [](const Testimonies&) { return Haste::kUnderLoss; },
                               [](const auto&) { return Haste::kNone; }},
                    message.body);
}

std::optional<Duration> beat_time_in(const Message& message) {
  if (!is_parents_beat(message)) return std::nullopt;
  return std::get<Beat>(std::get<Down>(message.body).wave->question).bulletin.round_trip;
}

}  // namespace pset
