#include "overlay/uplink.hpp"

#include <algorithm>

namespace pset {
namespace {

// Arrivals and asks come from all children at about the same time, so a relay waits for the rest.
constexpr Duration kLinger = std::chrono::milliseconds(1);

}  // namespace

void Uplink::add(Time now, Address from, Upward upward) {
  const bool solitary = !upward.requests.empty() || upward.roster.size() != 0;
  due_ = std::min(due_, solitary ? std::max(now, sent_at_ + kLinger) : now + kLinger);
  if (!upward.deaths.empty()) due_ = now;
  if (std::ranges::count(contributors_, from) == 0) contributors_.push_back(from);

  for (Request& request : upward.requests) merge(std::move(request));
  for (Arrival& arrival : upward.arrivals) merge(std::move(arrival));
  pending_.deaths.insert(pending_.deaths.end(), upward.deaths.begin(), upward.deaths.end());
  pending_.roster.merge(upward.roster);
  pending_.hops = std::max(pending_.hops, upward.hops);
  if (upward.ask) tickets_.hold(now, from, *upward.ask);
}

void Uplink::merge(Arrival arrival) {
  const auto same = std::ranges::find_if(pending_.arrivals, [&](const Arrival& other) {
    return other.meeting == arrival.meeting && other.set == arrival.set;
  });
  if (same == pending_.arrivals.end()) return pending_.arrivals.push_back(std::move(arrival));
  same->value = std::min(same->value, arrival.value);
  same->processes.insert(same->processes.end(), arrival.processes.begin(), arrival.processes.end());
}

void Uplink::merge(Request request) {
  const auto* renew = std::get_if<Renew>(&request.action);
  const auto equal = [&](const Request& other) {
    const auto* held = std::get_if<Renew>(&other.action);
    return held && held->set == renew->set;
  };
  if (!renew || std::ranges::none_of(pending_.requests, equal)) {
    pending_.requests.push_back(std::move(request));
  }
}

std::optional<Upward> Uplink::take(Time now, uint32_t children) {
  if (contributors_.empty() || (now < due_ && contributors_.size() <= children))
    return std::nullopt;
  contributors_.clear();
  due_ = kNever;
  sent_at_ = now;
  pending_.ask = tickets_.cover();
  return std::exchange(pending_, {});
}

}  // namespace pset
