// The peers to which this daemon has a proved side path, and the peers that have one to it.
//
// A *side path* is a way to ask a node's kernel for a sign of life that no pending ARP request can
// block. Silence on it means something only if it has lately worked, which is its *proof*.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "agreement/entry.hpp"
#include "base/arp.hpp"

namespace pset {

class SideProofs {
 public:
  // `settings` must outlive it.
  explicit SideProofs(const Settings& settings) : settings_(settings) {}

  // Asks for a proof of the path to `peer`, unless its proof is fresh or the job has no ARP wait.
  void check(Time now, Address peer);
  [[nodiscard]] std::vector<Address> take_checks() { return std::exchange(checks_, {}); }
  void note(Time now, Address peer, SideNews news);
  // The proofs have aged while this daemon's clock stood still.
  void stalled(Duration length) {
    for (auto& [peer, proved_at] : proved_at_) proved_at -= length;
  }

  [[nodiscard]] bool is_proved(Time now, Address peer) const;
  // Whether a verdict on this daemon's own node would keep the ARP wait, and why.
  [[nodiscard]] ArpWait own_wait(Time now) const;

 private:
  [[nodiscard]] Duration lifetime() const;

  const Settings& settings_;
  std::map<Address, Time> proved_at_;
  std::map<Address, Time> vouched_at_;
  Time lacked_address_at_ = Time::min();
  std::vector<Address> checks_;
};

}  // namespace pset
