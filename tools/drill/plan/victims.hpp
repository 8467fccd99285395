// Draws an occurrence's victims from the seed and from what is known of the job at that moment.
#pragma once

#include "plan/plan.hpp"

namespace pset::drill {

// What a draw needs to know. One machine that runs the whole job can look; machines that each run a
// share must answer alike without talking.
class Knowledge {
 public:
  virtual ~Knowledge() = default;
  // Whether `action` can be done to this node, or to this slot if it hits processes.
  [[nodiscard]] virtual bool applies(Action action, uint32_t target) const = 0;
  [[nodiscard]] virtual bool is_member(uint32_t slot, uint32_t set) const = 0;
  [[nodiscard]] virtual bool is_relay(uint32_t node) const = 0;
  [[nodiscard]] virtual std::optional<uint32_t> coordinator() const = 0;
};

// Nodes, or slots if the event hits processes; ascending. Fails if there are too few candidates.
[[nodiscard]] Result<std::vector<uint32_t>> draw_victims(const Plan& plan, uint32_t occurrence,
                                                         const Knowledge& knowledge);

// As if the event had this selector.
[[nodiscard]] Result<std::vector<uint32_t>> draw_victims(const Plan& plan, uint32_t occurrence,
                                                         const Selector& selector,
                                                         const Knowledge& knowledge);

[[nodiscard]] bool must_hit_coordinator(const Selector& selector);
[[nodiscard]] bool needs_coordinator(const Selector& selector);
// False if the selector lists racks or nodes, and this node is not among them.
[[nodiscard]] bool may_name(const Selector& selector, const ClusterSpec& cluster, uint32_t node);
// How many of `candidates` a count or a fraction asks for.
[[nodiscard]] size_t wanted_count(const Selector& selector, size_t candidates);

}  // namespace pset::drill
