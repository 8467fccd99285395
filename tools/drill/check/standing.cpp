#include "check/standing.hpp"

namespace pset::drill {
namespace {

// For each node, how many of its neighbours work and are `such`.
std::vector<uint32_t> count_working(const Situation& situation,
                                    const std::function<bool(uint32_t)>& such) {
  return situation.count_neighbours(
      [&](uint32_t node) { return situation.works(node) && such(node); });
}

}  // namespace

Standing::Standing(const History& history, std::vector<Periods> silences)
    : seats_(history.job.cluster.first_nodes(), {.taken = true, .good = true, .readable = true}),
      absences_(history.job.cluster.node_timeout, std::move(silences)) {
  seats_.resize(history.job.all_nodes);
  for (const Strike& strike : history.strikes) {
    if (!strike.wiped) continue;
    for (const uint32_t node : strike.victims) wipes_.emplace(strike.began, node);
  }
}

std::vector<bool> Standing::pass(const Situation& situation, Period period, bool served) {
  advance_to(period.from);
  for (uint32_t node = 0; node < seats_.size(); ++node) {
    if (situation.node(node).dead || situation.node(node).full_disk) seats_[node].good = false;
  }
  const std::vector<bool> standing = has_standing_majority(situation);
  const std::vector<bool> otherwise =
      served ? has_majority_in_reach(situation) : can_restart(situation);
  std::vector<bool> connected(seats_.size());
  for (uint32_t node = 0; node < seats_.size(); ++node) {
    connected[node] = situation.works(node) && (standing[node] || otherwise[node]);
    track(seats_[node].connected_since, connected[node], period);
  }
  absences_.pass(situation, period, connected, roster());
  return connected;
}

void Standing::advance_to(Nanos time) {
  for (Seat& seat : seats_) {
    if (seat.connected_since + kAdmissionTime <= time)
      seat.taken = seat.good = seat.readable = true;
  }
  while (!wipes_.empty() && wipes_.begin()->first <= time) {
    const uint32_t node = wipes_.extract(wipes_.begin()).mapped();
    if (node < seats_.size()) seats_[node].readable = false;
  }
}

std::vector<bool> Standing::has_standing_majority(const Situation& situation) const {
  const uint32_t seats = roster();
  const auto good = count_working(situation, [&](uint32_t node) { return seats_[node].good; });
  const auto doubtful = count_working(
      situation, [&](uint32_t node) { return seats_[node].good && absences_.is_possible(node); });
  std::vector<bool> has(seats_.size());
  for (uint32_t node = 0; node < seats_.size(); ++node) {
    has[node] = (good[node] - std::min(doubtful[node], most_absent(seats))) * 2 > seats;
  }
  return has;
}

// A joiner is awaited too, since it may have been admitted sooner than is assumed.
std::vector<bool> Standing::can_restart(const Situation& situation) const {
  const auto is_awaited = [&](uint32_t node) {
    return situation.node(node).joined && !absences_.is_sure(node);
  };
  const uint32_t seats = roster();
  const uint32_t awaited = std::ranges::count_if(sequence(0, seats_.size()), is_awaited);
  const auto come = count_working(situation, is_awaited);
  const auto seated = count_working(situation, [&](uint32_t node) { return seats_[node].taken; });
  const auto readable =
      count_working(situation, [&](uint32_t node) { return seats_[node].readable; });
  std::vector<bool> can(seats_.size());
  for (uint32_t node = 0; node < seats_.size(); ++node) {
    can[node] = come[node] == awaited && seats - seated[node] <= most_absent(seats) &&
                readable[node] * 2 > seats;
  }
  return can;
}

// Joiners within reach count as seated, for the same reason.
std::vector<bool> Standing::has_majority_in_reach(const Situation& situation) const {
  const uint32_t seats = roster();
  const auto seated = count_working(situation, [&](uint32_t node) { return seats_[node].taken; });
  const auto joiners = count_working(situation, [&](uint32_t node) { return !seats_[node].taken; });
  std::vector<bool> has(seats_.size());
  for (uint32_t node = 0; node < seats_.size(); ++node) {
    has[node] = (seated[node] + joiners[node]) * 2 > seats + joiners[node];
  }
  return has;
}

}  // namespace pset::drill
