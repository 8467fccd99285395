// Casting for one of several machines: the plan's victims, and what it sees of its own daemons.
#pragma once

#include "run/casting.hpp"

namespace pset::drill {

// The machine that has the coordinator hits it, or spares it. A victim `among` relays gives way to
// a relay of its own machine, if there is one.
class CastingByPlan : public Casting {
 public:
  // `foreseen` is from foresee_victims().
  CastingByPlan(const Plan& plan, const std::vector<std::vector<uint32_t>>& foreseen,
                const Cluster& cluster, const Survey& survey, DiskControls& disks)
      : plan_(plan), foreseen_(foreseen), cluster_(cluster), survey_(survey), disks_(disks) {}

  [[nodiscard]] bool concerns(uint32_t occurrence) const override;
  void follow_rounds() override;
  [[nodiscard]] bool is_ready(uint32_t occurrence) override;
  [[nodiscard]] Result<std::optional<std::vector<uint32_t>>> choose(uint32_t occurrence) override;

 private:
  [[nodiscard]] uint32_t node_of(const Event& event, uint32_t victim) const;
  [[nodiscard]] std::vector<uint32_t> targets_on(const Event& event, uint32_t node) const;
  void find_coordinator();
  void prefer_relays(const Event& event, std::vector<uint32_t>& victims) const;
  void mind_coordinator(const Event& event, uint32_t node, std::vector<uint32_t>& victims) const;

  const Plan& plan_;
  const std::vector<std::vector<uint32_t>>& foreseen_;
  const Cluster& cluster_;
  const Survey& survey_;
  DiskControls& disks_;
  std::optional<uint32_t> coordinator_;  // if it is on this machine
};

}  // namespace pset::drill
