// Finds the nodes that are behind a firewall: they are heard, and yet their kernels answer no
// probe. Silence to probes says nothing of such a node, so the coordinator gives it the process
// timeout.
//
// That must be known before the node falls silent. So daemons check their neighbours in the tree in
// turn, and any node that is heard again while a watch has had no answer.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "agreement/patience.hpp"
#include "detector/testimony.hpp"

namespace pset {

class Walls {
 public:
  explicit Walls(const Patience& patience) : patience_(patience) {}

  // A check that is not `urgent` costs one probe, if that is answered.
  void check(Time now, NodeId node, Address address, bool urgent);
  // The peer, or its kernel on an open link, gave a sign of life `at` that time.
  void heard(Time at, Address peer);
  void accepted(Address peer);
  // Takes any routine beat. Drops those who no longer `matter`.
  void beat(const std::function<bool(NodeId)>& matters);

  // Adds what is due. `self` is the witness.
  void flush(Time now, NodeId self, std::vector<Address>& probes, std::vector<Address>& pings,
             std::vector<Testimony>& testimony);
  [[nodiscard]] Time deadline() const;

 private:
  struct Check {
    NodeId node;
    Time due;
    Time heard_at;
    Time probed_at = kNever;
    int misses = 0;  // probes that had no answer, although the node was heard after each
    bool urgent = false;
  };

  [[nodiscard]] static bool is_walled(const Check& check);

  const Patience& patience_;
  std::map<Address, Check> checks_;
  std::vector<Testimony> words_;
};

}  // namespace pset
