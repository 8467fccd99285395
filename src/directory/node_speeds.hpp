// What the log says of the speed of one world's nodes. Each launcher judges its own node, against
// the readings of a few others, the panel: see launch/speed/speed_judge.hpp.
#pragma once

#include <map>
#include <string>
#include <variant>

#include "base/codec.hpp"
#include "base/ids.hpp"
#include "base/result.hpp"

namespace pset {

// What is usual on a node of the panel.
struct SpeedReading {
  uint32_t kind = 0;           // equal for nodes of one model of CPU that run as many ranks
  uint32_t lost_permille = 0;  // of the time in which a rank could have run
  uint32_t probe_ns = 0;       // 0 if the ranks were too idle for a probe
  uint32_t best_probe_ns = 0;  // in this world
  bool operator==(const SpeedReading&) const = default;
  PSET_FIELDS(kind, lost_permille, probe_ns, best_probe_ns)
};

struct Slowness {
  enum class Cause : uint8_t { kNone, kOtherProcesses, kHypervisor, kStops, kSlowCores };

  Cause cause = Cause::kNone;  // which says that the node is no longer slow
  uint32_t percent = 0;        // of the time that is lost, or that a probe takes longer

  // A clause that can follow the node's name and a colon.
  [[nodiscard]] std::string describe() const;
  [[nodiscard]] bool valid() const { return cause <= Cause::kSlowCores; }
  bool operator==(const Slowness&) const = default;
  PSET_FIELDS(cause, percent)
};

// A launcher's word on its own node.
struct SpeedNote {
  std::variant<SpeedReading, Slowness> what;
  PSET_FIELDS(what)
};

struct SlowSpell {
  Slowness slowness;
  Duration since{};  // the time of the entry that named the node
  PSET_FIELDS(slowness, since)
};

struct NodeSpeeds {
  // These bound the log's growth, however many nodes a world has.
  static constexpr uint32_t kPanelSize = 7;
  static constexpr uint32_t kMaxNamed = 16;

  std::map<NodeId, SpeedReading> panel;
  std::map<NodeId, SlowSpell> slow;

  // Fails with PSET_CONFLICT if the note would change nothing, or has no room.
  [[nodiscard]] Result<> check(NodeId node, const SpeedNote& note) const;
  // Ignores a note that check() refuses.
  void apply(Duration time, NodeId node, const SpeedNote& note);
  PSET_FIELDS(panel, slow)
};

}  // namespace pset
