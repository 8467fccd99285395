// Decides what becomes of each message between machines.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/address.hpp"
#include "sim/random.hpp"
#include "sim/timeline.hpp"

namespace pset::sim {

// Machines are numbered from 0. The first roster's seats have the same numbers.
using Machine = uint32_t;
using Machines = std::vector<Machine>;

constexpr uint32_t kFirstIp = 0x7f010000;
constexpr Address address_of(Machine machine) {
  return make_address(kFirstIp + machine, kDefaultPort);
}
constexpr Machine machine_at(Address address) { return ip_of(address) - kFirstIp; }

constexpr Duration kLongestStraggle = 5s;

// With the defaults, each link delivers everything, once and in order.
struct Weather {
  double loss = 0;
  double repeats = 0;
  Duration jitter{};
  double stragglers = 0;  // messages that take up to several seconds
};

// A side path passes what only a pending ARP request blocks.
enum class Path : uint8_t { kUsual, kAside };

class Network {
 public:
  using CutId = uint64_t;

  Network(Random& random, Duration latency) : random_(random), latency_(latency) {}

  void set_weather(const Weather& weather);
  [[nodiscard]] bool has_had_stragglers() const { return has_had_stragglers_; }
  // How long one copy of a message takes; nothing if it is lost.
  [[nodiscard]] std::optional<Duration> delay(Machine from, Machine to, Path path = Path::kUsual);
  [[nodiscard]] bool repeats() { return random_.chance(weather_.repeats); }

  // Loses what `from` send to `to`, and with `both_ways` the reverse too. Cuts add up.
  CutId cut(const Machines& from, const Machines& to, bool both_ways);
  // The cut stands for pending ARP requests.
  void let_side_paths_pass(CutId cut) { cuts_.at(cut).by_arp = true; }
  void mend(CutId cut) { cuts_.erase(cut); }
  void mend_all();
  [[nodiscard]] bool passes(Machine from, Machine to, Path path = Path::kUsual) const;

  // The path to and from a narrow machine loses what carries log entries, as a wrong MTU does.
  void set_narrow(Machine machine, bool narrow);
  [[nodiscard]] bool is_narrow(Machine machine) const { return narrow_.contains(machine); }

  // That share of the machine's messages is lost, each way.
  void set_loss(Machine machine, double share) { losses_[machine] = share; }

  // Whatever goes to the machine waits so long in a queue; or whatever it sends.
  void set_queue(Machine machine, bool inbound, Duration wait);

  // The machine's way in carries so many bytes a second, and the rest wait in turn.
  void set_inbound_rate(Machine machine, size_t rate) { inlets_[machine].rate = rate; }
  // How long a packet with so many bytes of data, which reaches that queue now, takes to pass it.
  [[nodiscard]] Duration enqueue(Time now, Machine to, const std::function<size_t()>& bytes);

 private:
  struct Cut {
    std::vector<bool> from;
    std::vector<bool> to;
    bool both_ways = false;
    bool by_arp = false;
  };
  struct Inlet {
    size_t rate = 0;
    Time free_at{};
  };

  Random& random_;
  Duration latency_;  // each link takes from one to two times this
  Weather weather_;
  bool has_had_stragglers_ = false;
  std::map<CutId, Cut> cuts_;
  CutId last_cut_ = 0;
  std::set<Machine> narrow_;
  std::map<Machine, double> losses_;
  std::map<std::pair<Machine, bool>, Duration> queues_;
  std::map<Machine, Inlet> inlets_;
};

}  // namespace pset::sim
