// A scenario file, as read. docs/drill.md has the format.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.hpp"

namespace pset::drill {

// A length of time, or an instant on the machine's monotonic clock.
using Nanos = std::chrono::nanoseconds;

inline Nanos from_seconds(double seconds) {
  return std::chrono::round<Nanos>(std::chrono::duration<double>(seconds));
}
inline double to_seconds(Nanos time) { return std::chrono::duration<double>(time).count(); }

enum class Placement : uint8_t { kBlock, kStriped, kRandom };
enum class SetKind : uint8_t { kShare, kSample, kUnion, kScratch };
enum class LoadOp : uint8_t { kLatest, kExact, kList, kChange, kCreateDelete };
enum class Disk : uint8_t { kIntact, kEmpty, kOld, kTorn };
enum class Direction : uint8_t { kBoth, kIn, kOut };
enum class During : uint8_t { kAnyTime, kAgreement, kRebuild };

enum class Action : uint8_t {
  kKillProcess,
  kPauseProcess,
  kKillDaemon,
  kKillNode,
  kPowerOff,
  kPauseNode,
  kRestart,
  kPartition,
  kDegrade,
  kHeal,
  kJoin,
  kPublish,
  kStorm
};
constexpr std::array<std::string_view, 13> kActionNames = {
    "kill_process", "pause_process", "kill_daemon", "kill_node", "power_off",
    "pause_node",   "restart",       "partition",   "degrade",   "heal",
    "join",         "publish",       "storm"};

inline std::string_view name_of(Action action) {
  return kActionNames.at(static_cast<size_t>(action));
}
inline bool hits_processes(Action action) {
  return action == Action::kKillProcess || action == Action::kPauseProcess;
}

struct ClusterSpec {
  uint32_t nodes = 0;
  uint32_t spare_nodes = 0;
  uint32_t processes_per_node = 1;
  uint32_t nodes_per_rack = 1;
  Nanos node_timeout{};
  Nanos process_timeout{};
  bool checks = false;  // processes learn of a fault from pset_check, not from pset_wait
  Nanos arp_wait{};

  [[nodiscard]] uint32_t first_nodes() const { return nodes + spare_nodes; }
  [[nodiscard]] uint32_t working_processes() const { return nodes * processes_per_node; }
  [[nodiscard]] uint32_t rack_of(uint32_t node) const { return node / nodes_per_rack; }
  PSET_FIELDS(nodes, spare_nodes, processes_per_node, nodes_per_rack, node_timeout, process_timeout,
              checks, arp_wait)
};

// One set. A table with `copies` gives one of these for each copy.
struct SetSpec {
  std::string name;
  SetKind kind = SetKind::kShare;
  double share = 0;
  uint32_t sample = 0;
  Placement placement = Placement::kBlock;
  bool shrinks = false;
  std::vector<uint32_t> parents;  // positions in Scenario::sets, all before this one
};

struct Load {
  LoadOp op = LoadOp::kLatest;
  double rate_per_s = 0;
  double zipf = 0;
  Nanos from{};
  Nanos until{};
};

struct Selector {
  enum class Kind : uint8_t { kAll, kCoordinator, kRacks, kNodes, kCount, kFraction };
  enum class Coordinator : uint8_t { kMaybe, kIncluded, kExcluded };

  Kind kind = Kind::kAll;
  std::vector<uint32_t> numbers;   // of racks or nodes
  std::vector<uint32_t> machines;  // whose nodes become `numbers` once the site is known
  uint32_t count = 0;
  double fraction = 0;
  std::optional<uint32_t> set;
  bool relays = false;
  std::vector<uint32_t> except_racks;
  Coordinator coordinator = Coordinator::kMaybe;

  [[nodiscard]] bool draws() const { return kind == Kind::kCount || kind == Kind::kFraction; }
};

struct Limp {
  double loss = 0;
  Nanos fsync{};
  bool disk_full = false;
  bool cpu_busy = false;
  bool drop_probes = false;
  std::chrono::milliseconds burst{};  // for which each lost packet silences its path
};

struct Event {
  std::string origin;  // "file:line", for messages
  Action action = Action::kHeal;
  Nanos at{};
  Nanos over{};
  std::optional<Nanos> lasts;
  During during = During::kAnyTime;
  uint32_t repeat = 1;
  Nanos every{};

  Selector victims;
  Disk disk = Disk::kIntact;               // restart
  bool declared = false;                   // power_off
  Direction direction = Direction::kBoth;  // partition
  std::vector<uint32_t> from_nodes;        // partition; empty means all the others
  bool carrier_lost = false;               // partition
  Limp limp;                               // degrade
  uint32_t set = 0;                        // publish, storm
  uint32_t count = 0;                      // publish, join
  // Someone else makes it begin and end, each within this much of its time.
  std::optional<Nanos> outside;

  [[nodiscard]] bool cuts_network() const {
    return action == Action::kPartition || limp.loss > 0 || limp.drop_probes;
  }
};

struct Expectations {
  std::optional<uint32_t> max_versions;
  std::optional<uint32_t> max_rounds;
  std::optional<Nanos> agreed_within;
  std::optional<uint32_t> max_elections;
  std::optional<uint32_t> max_refusals;
  // Whatever the timeouts, only killed processes may be evicted, and those of `may_evict_nodes`.
  bool evict_only_killed = false;
  std::vector<uint32_t> may_evict_nodes;
  std::optional<uint32_t> min_elections;

  PSET_FIELDS(max_versions, max_rounds, agreed_within, max_elections, max_refusals,
              evict_only_killed, may_evict_nodes, min_elections)
};

struct Scenario {
  std::string name;
  uint64_t seed = 0;
  Nanos duration{};
  ClusterSpec cluster;
  std::vector<SetSpec> sets;
  std::vector<std::vector<uint32_t>> rebuilds;  // positions in `sets`
  std::vector<Load> loads;
  std::vector<Event> events;
  Expectations expect;

  // The first nodes and all that will join.
  [[nodiscard]] uint32_t all_nodes() const;
};

// An error reads "file:line: key: cause".
[[nodiscard]] Result<Scenario> parse_scenario(std::string_view text, const std::string& file);
[[nodiscard]] Result<Scenario> read_scenario(const std::filesystem::path& file);

// The same scenario for `nodes` working nodes: spares and rates scale, and numbers wrap.
[[nodiscard]] Scenario scaled(Scenario scenario, uint32_t nodes);

}  // namespace pset::drill
