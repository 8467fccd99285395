#include "sim/network.hpp"

namespace pset::sim {
namespace {

std::vector<bool> flags(const Machines& machines) {
  std::vector<bool> result;
  for (const Machine machine : machines) {
    if (machine >= result.size()) result.resize(machine + 1);
    result[machine] = true;
  }
  return result;
}

bool has(const std::vector<bool>& flags, Machine machine) {
  return machine < flags.size() && flags[machine];
}

}  // namespace

void Network::set_weather(const Weather& weather) {
  weather_ = weather;
  has_had_stragglers_ |= weather.stragglers > 0;
}

std::optional<Duration> Network::delay(Machine from, Machine to, Path path) {
  if (!passes(from, to, path) || random_.chance(weather_.loss)) return std::nullopt;
  for (const auto& [machine, share] : losses_) {
    if ((machine == from || machine == to) && random_.chance(share)) return std::nullopt;
  }
  Duration delay = latency_ + Duration(hash_number(from, to) % latency_.count());
  if (weather_.jitter > 0s) delay += random_.between(0s, weather_.jitter);
  if (random_.chance(weather_.stragglers)) delay += random_.spread(10ms, kLongestStraggle);
  for (const auto& end : {std::pair(from, false), std::pair(to, true)}) {
    if (const auto queue = queues_.find(end); queue != queues_.end()) delay += queue->second;
  }
  return delay;
}

Network::CutId Network::cut(const Machines& from, const Machines& to, bool both_ways) {
  cuts_[++last_cut_] = {flags(from), flags(to), both_ways};
  return last_cut_;
}

void Network::mend_all() {
  cuts_.clear();
  narrow_.clear();
  losses_.clear();
  queues_.clear();
}

void Network::set_narrow(Machine machine, bool narrow) {
  if (narrow) {
    narrow_.insert(machine);
  } else {
    narrow_.erase(machine);
  }
}

void Network::set_queue(Machine machine, bool inbound, Duration wait) {
  queues_[{machine, inbound}] = wait;
  has_had_stragglers_ = true;
}

Duration Network::enqueue(Time now, Machine to, const std::function<size_t()>& bytes) {
  constexpr size_t kHeaderBytes = 66;  // Ethernet's, IP's and TCP's
  const auto inlet = inlets_.find(to);
  if (inlet == inlets_.end()) return {};
  auto& [rate, free_at] = inlet->second;
  free_at =
      std::max(free_at, now) + Duration(Duration(1s).count() * (kHeaderBytes + bytes()) / rate);
  return free_at - now;
}

bool Network::passes(Machine from, Machine to, Path path) const {
  return std::ranges::none_of(cuts_, [&](const auto& numbered) {
    const Cut& cut = numbered.second;
    if (cut.by_arp && path == Path::kAside) return false;
    return (has(cut.from, from) && has(cut.to, to)) ||
           (cut.both_ways && has(cut.from, to) && has(cut.to, from));
  });
}

}  // namespace pset::sim
