// Does an event's fault to chosen victims on this machine.
#pragma once

#include <functional>
#include <set>

#include "disk/controls.hpp"
#include "rig/cables.hpp"
#include "rig/firewall.hpp"
#include "rig/spinners.hpp"
#include "run/cluster.hpp"

namespace pset::drill {

class Injector {
 public:
  struct Hit {
    Nanos time{};                    // at which the last victim was hit
    std::function<Nanos()> relieve;  // ends it, for `for_s`, and says when
    Nanos in_force_by{};             // if that may be later than `time`
  };

  Injector(const Plan& plan, const Folders& folders, Cluster& cluster, FaultLog& faults);

  // Any action but publish and storm. With `over_s`, `victims` are a part of `chosen`.
  Hit hit(const Event& event, const std::vector<uint32_t>& victims,
          const std::vector<uint32_t>& chosen);

  // Keeps the copies that `disk = "old"` needs, if any event asks for it.
  void copy_disks() const;
  // Even those of an earlier drill that was killed. Outside a private network they outlive it.
  void remove_cuts();
  [[nodiscard]] DiskControls& controls() const { return *controls_.at<DiskControls>(0); }
  [[nodiscard]] bool has_full_disk(uint32_t node) const { return controls().nodes[node].full; }

 private:
  using Nodes = std::vector<uint32_t>;

  Hit pause(const Children& children);
  Nanos power_off(const Event& event, const Nodes& nodes);
  Nanos restart(const Event& event, const Nodes& nodes);
  Nanos start(const Nodes& daemons, const Nodes& hosts);
  void prepare_disk(uint32_t node, Disk disk) const;
  Hit partition(const Event& event, const Nodes& nodes, const Nodes& chosen);
  Hit degrade(const Event& event, const Nodes& nodes);
  Nanos heal();

  // For faults of the network, the disks and the cores.
  Hit impose(std::vector<Fault> faults, std::optional<Nanos> outside, bool carrier_lost = false);
  // Only records them: someone else makes them, within `slack` of now.
  Hit declare(const std::vector<Fault>& faults, Nanos slack);
  Nanos lift(const std::vector<uint64_t>& ids);
  // Makes the machine match imposed_ and unpowered_, and says when that happened.
  Moment enforce();

  const Plan& plan_;
  const Folders& folders_;
  Cluster& cluster_;
  FaultLog& faults_;
  Firewall firewall_;
  Cables cables_;
  std::set<uint64_t> carrier_losses_;  // the cuts that take their targets' carrier too
  Mapping controls_;
  std::optional<Spinners> spinners_;
  std::map<uint64_t, Fault> imposed_;
  std::set<uint32_t> unpowered_;
};

}  // namespace pset::drill
