#include "overlay/uplink.hpp"

#include <algorithm>

#include "base/lists.hpp"
#include "overlay/join_runs.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;

// How long to wait for one more child's arrivals. No meeting can hold without them, so it only lets
// the coordinator name the missing, and covers a child that has found another way up.
constexpr Duration kGatheringQuiet = 8ms;
constexpr size_t kRememberedSets = 8;

}  // namespace

void Uplink::add(Time now, Address from, Parcel parcel) {
  Upward& upward = parcel.upward;
  if (upward.ask) tickets_.add(now, from, *upward.ask);
  const bool put_off = upward.ask && tickets_.cover_at() > now + kSpacing;
  if (put_off) {
    due_ = std::min(due_, tickets_.cover_at());
  } else if (upward.ask) {
    due_ = std::min(due_, tickets_.all_in() ? now : now + kSpacing);
  }
  move_onto(covers_, parcel.covers);
  if (!put_off || upward.weight() != 0) add_once(senders_, from);
  if (upward.urgent || !upward.deaths.empty()) due_ = now;
  if (upward.hurry > hurried_) {
    pending_.hurry = hurried_ = upward.hurry;
    due_ = now;
  }
  if (!upward.requests.empty() || upward.roster.size() != 0) {
    due_ = std::min(due_, sent_at_ + kSpacing);
  }
  for (Arrival& arrival : upward.arrivals) {
    if (!upward.urgent) gather(now, from, arrival);
    merge(std::move(arrival));
  }
  for (Request& request : upward.requests) merge(std::move(request));
  move_onto(pending_.deaths, upward.deaths);
  pending_.roster.merge(upward.roster);
  pending_.pressing |= upward.pressing;
  pending_.urgent |= upward.urgent;
  pending_.hops = std::max(pending_.hops, upward.hops);
}

void Uplink::clear() {
  pending_ = {};
  covers_.clear();
  senders_.clear();
  gatherings_.clear();
  gathered_at_ = kNever;
}

// A meeting needs every arrival, so nothing is lost by waiting for a child that is sure to send
// one.
void Uplink::gather(Time now, Address from, const Arrival& arrival) {
  auto gathering = std::ranges::find_if(
      gatherings_, [&](const Gathering& known) { return known.set.name == arrival.set.name; });
  if (gathering == gatherings_.end()) {
    if (gatherings_.size() == kRememberedSets) gatherings_.erase(gatherings_.begin());
    gathering = gatherings_.insert(gatherings_.end(), {arrival.set, arrival.meeting});
  } else if (std::tie(arrival.set, arrival.meeting) >
             std::tie(gathering->set, gathering->meeting)) {
    *gathering = {arrival.set, arrival.meeting};
  }
  if (gathering->awaited == from) gathering->awaited.reset();
  const bool fresh = add_once(gathering->senders, from);
  if (fresh || gathered_at_ == kNever) gathered_at_ = now + kGatheringQuiet;
}

bool Uplink::gathered(const FindAwaited& find_awaited) {
  return std::ranges::any_of(gatherings_, [&](Gathering& gathering) {
    const auto waiting = [&](const Arrival& arrival) {
      return arrival.set.name == gathering.set.name;
    };
    if (gathering.awaited || std::ranges::none_of(pending_.arrivals, waiting)) return false;
    gathering.awaited = find_awaited(gathering.set, gathering.senders);
    return !gathering.awaited;
  });
}

void Uplink::merge(Arrival arrival) {
  const auto same = std::ranges::find_if(pending_.arrivals, [&](const Arrival& other) {
    return other.meeting == arrival.meeting && other.set == arrival.set &&
           other.foretold == arrival.foretold;
  });
  if (same == pending_.arrivals.end()) return pending_.arrivals.push_back(std::move(arrival));
  take_least(*same, arrival);
  same->informed |= arrival.informed;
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

std::optional<Parcel> Uplink::take(Time now, uint32_t children, const FindAwaited& find_awaited) {
  if (senders_.empty() && now < due_) return std::nullopt;
  if (now < deadline() && senders_.size() <= children && !gathered(find_awaited))
    return std::nullopt;
  return take_all(now);
}

std::optional<Parcel> Uplink::take_all(Time now) {
  if (senders_.empty() && due_ == kNever) return std::nullopt;
  senders_.clear();
  due_ = gathered_at_ = kNever;
  sent_at_ = now;
  pending_.ask = tickets_.cover(now);
  for (Arrival& arrival : pending_.arrivals) join_runs(arrival.processes);
  return Parcel{std::exchange(pending_, {}), std::exchange(covers_, {})};
}

}  // namespace pset
