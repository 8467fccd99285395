#include "agreement/expiry.hpp"

#include <algorithm>

#include "agreement/quorum.hpp"

namespace pset {
namespace {

constexpr size_t kHandedOn = 8;
constexpr Duration kCallInterval = std::chrono::seconds(2);

}  // namespace

void Expiry::inherit(const std::vector<Lapse>& silences) {
  for (const auto& [node, length] : silences) silent_for_[node] = length;
}

void Expiry::beat(Time now, const Roster& roster, const Bitmap& standing) {
  const Duration gap = std::min(now - std::exchange(beat_at_, now), 2 * settings_.beat_interval());
  const Bitmap silent = roster.voters() - std::exchange(heard_, {});
  std::erase_if(silent_for_, [&](const auto& count) { return !silent.test(count.first); });
  if (!is_majority(standing, roster.voters())) return;
  silent.for_each([&](NodeId node) { silent_for_[node] += gap; });
}

Bitmap Expiry::due(const Roster& roster, const std::function<bool(NodeId)>& eligible) const {
  Bitmap seats;
  uint32_t room = roster.surplus();
  if (room == 0) return seats;
  for (const Lapse& silence : silent_at_least(settings_.retire_after, roster)) {
    if (room == 0) break;
    if (!eligible(silence.node)) continue;
    seats.set(silence.node);
    --room;
  }
  return seats;
}

std::vector<Lapse> Expiry::longest(const Roster& roster) const {
  std::vector<Lapse> silences = silent_at_least(settings_.node_timeout, roster);
  silences.resize(std::min(silences.size(), kHandedOn));
  return silences;
}

// The newest first, since the oldest are the likeliest to be dead.
std::optional<Address> Expiry::take_call(Time now, const Roster& roster) {
  if (now < called_at_ + kCallInterval) return std::nullopt;
  called_at_ = now;
  std::optional<NodeId> next;
  std::optional<NodeId> newest;
  roster.expired().for_each([&](NodeId seat) {
    if (roster.seat_at(roster.host(seat).address) != seat) return;
    newest = seat;
    if (seat < called_) next = seat;
  });
  if (!newest) return std::nullopt;
  called_ = next.value_or(*newest);
  return roster.host(called_).address;
}

// The longest first.
std::vector<Lapse> Expiry::silent_at_least(Duration least, const Roster& roster) const {
  std::vector<Lapse> silences;
  for (const auto& [node, length] : silent_for_) {
    if (length >= least && roster.voters().test(node) && !heard_.test(node)) {
      silences.push_back({node, length});
    }
  }
  std::ranges::stable_sort(silences, std::greater(), &Lapse::length);
  return silences;
}

}  // namespace pset
