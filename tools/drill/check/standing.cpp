#include "check/standing.hpp"

namespace pset::drill {
namespace {

// A started daemon is taken to be in good standing once it has been connected for this long.
constexpr Nanos kAdmissionTime = std::chrono::seconds(1);

}  // namespace

Standing::Standing(const History& history)
    : seats_(history.job.cluster.first_nodes(), {.taken = true, .good = true, .readable = true}) {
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
  std::vector<bool> connected = served ? has_majority_in_reach(situation) : meets_rule(situation);
  for (uint32_t node = 0; node < seats_.size(); ++node) {
    Nanos& since = seats_[node].connected_since;
    since = connected[node] ? std::min(since, period.from) : kForever;
  }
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

std::vector<uint32_t> Standing::count_working(const Situation& situation, bool Seat::*such) const {
  return situation.count_neighbours(
      [&](uint32_t node) { return situation.works(node) && seats_[node].*such; });
}

std::vector<bool> Standing::meets_rule(const Situation& situation) const {
  const uint32_t seats = roster();
  const std::vector<uint32_t> answers = count_working(situation, &Seat::taken);
  const std::vector<uint32_t> good = count_working(situation, &Seat::good);
  const std::vector<uint32_t> readable = count_working(situation, &Seat::readable);
  std::vector<bool> met(seats_.size());
  for (uint32_t node = 0; node < seats_.size(); ++node) {
    const bool recovers = answers[node] * 10 >= seats * 9 && readable[node] * 2 > seats;
    met[node] = situation.works(node) && (good[node] * 2 > seats || recovers);
  }
  return met;
}

// Joiners within reach count as seated, since they may have been admitted sooner than is assumed.
std::vector<bool> Standing::has_majority_in_reach(const Situation& situation) const {
  const uint32_t seats = roster();
  const std::vector<uint32_t> seated = count_working(situation, &Seat::taken);
  const std::vector<uint32_t> all =
      situation.count_neighbours([&](uint32_t node) { return situation.works(node); });
  std::vector<bool> reaches(seats_.size());
  for (uint32_t node = 0; node < seats_.size(); ++node) {
    const uint32_t joiners = all[node] - seated[node];
    reaches[node] = situation.works(node) && all[node] * 2 > seats + joiners;
  }
  return reaches;
}

}  // namespace pset::drill
