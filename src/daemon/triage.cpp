#include "daemon/triage.hpp"

#include "base/overloaded.hpp"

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

// A leaf's lost Beat delays nobody else, and most daemons are leaves.
Haste haste_of_down(const Down& down) {
  const Haste haste = haste_of_wave(*down.wave);
  const bool to_relay = down.arc.end - down.arc.begin > 1;
  return haste == Haste::kAlways || to_relay ? haste : Haste::kNone;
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
  if (haste == Haste::kUnderLoss) beat_ = down->wave->id;
  if (haste == Haste::kAlways) rounds_[rounds_noted_++ % rounds_.size()] = down->wave->id;
}

Haste Triage::haste_of_reply(const Up& up) const {
  if (std::ranges::count(rounds_, up.wave) != 0) return Haste::kAlways;
  return up.wave == beat_ && up.tally.alive.count() > 1 ? Haste::kUnderLoss : Haste::kNone;
}

Haste Triage::haste_of(const Message& message) const {
  return std::visit(Overloaded{[](const Down& down) { return haste_of_down(down); },
                               [&](const Up& up) { return haste_of_reply(up); },
                               [](const Upward& upward) { return haste_of_parcel(upward); },
                               [](const Testimonies&) { return Haste::kUnderLoss; },
                               [](const auto&) { return Haste::kNone; }},
                    message.body);
}

}  // namespace pset
