// Any daemon's look at the kernels of nodes that are in doubt. A kernel answers a probe however
// busy or frozen its programs are, so its silence tells a dead node from a slow one.
//
// The counts are kept here, and so outlive a coordinator. Each round of probes also goes to a
// control, a node far away that is not in doubt. Silence counts only as the control answers, since
// a witness that is itself cut off would find everyone silent.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "agreement/membership.hpp"
#include "agreement/patience.hpp"
#include "detector/testimony.hpp"

namespace pset {

class Witness {
 public:
  Witness(const Membership& membership, const Patience& patience)
      : membership_(membership), patience_(patience) {}

  // Probes the node until its kernel answers, unless that is under way.
  void doubt(Time now, NodeId node);
  // A message has come from `peer`, or its port has accepted a probe.
  void heard(Address peer);
  void accepted(Address peer);
  // Takes a routine beat's late nodes. Drops those whom others reach, or who no longer `matter`.
  void review(const Bitmap& late, const std::function<bool(NodeId)>& matters);
  // Silence counts only while the job works.
  void forget() { cases_.clear(); }

  // The outages that have ended since the last call, for the daemon's log.
  [[nodiscard]] std::vector<std::string> take_notes() { return std::exchange(notes_, {}); }

  // Adds the probes and the testimony that are due.
  void flush(Time now, std::vector<Address>& probes, std::vector<Testimony>& testimony);
  // The daemons to ask as well, since a firewall may keep their kernels from answering. The
  // coordinator's beats speak for it.
  [[nodiscard]] std::vector<Address> take_pings(Time now, std::optional<NodeId> coordinator);
  [[nodiscard]] Time deadline() const { return cases_.empty() ? kNever : probe_at_; }

 private:
  struct Case {
    Address address;
    Duration silent{};
    std::optional<Time> counted_to;  // the round up to which `silent` counts
    bool probed = false;
    Duration told{};     // in the last testimony
    Duration cleared{};  // for so long, beats have not named it
  };

  void count_round();
  void probe(Time now, std::vector<Address>& probes);
  void choose_control(NodeId self);
  [[nodiscard]] bool is_news(const Case& open) const;
  [[nodiscard]] Duration spacing() const;

  const Membership& membership_;
  const Patience& patience_;
  std::map<NodeId, Case> cases_;
  std::vector<Testimony> ended_;
  std::vector<std::string> notes_;
  Bitmap late_;
  Time round_at_{};  // the last
  Time probe_at_{};
  Time ping_at_{};
  std::vector<Address> controls_;  // the newest is probed; an answer from any of them counts
  bool control_answered_ = false;  // since the last round
  uint32_t control_turn_ = 0;
};

}  // namespace pset
