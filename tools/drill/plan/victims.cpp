#include "plan/victims.hpp"

#include "plan/random.hpp"

namespace pset::drill {
namespace {

using Targets = std::vector<uint32_t>;

class Draw {
 public:
  Draw(const Plan& plan, uint32_t occurrence, const Selector& selector, const Knowledge& knowledge)
      : plan_(plan),
        action_(plan.event_of(occurrence).action),
        selector_(selector),
        knowledge_(knowledge),
        coordinator_(needs_coordinator(selector_) ? knowledge.coordinator() : std::nullopt),
        random_(Random(plan.scenario.seed).stream("victims", occurrence)) {}

  Result<Targets> run() {
    if (!coordinator_ && must_hit_coordinator(selector_)) {
      return fail(PSET_NOT_FOUND, "there is no coordinator");
    }
    Targets targets = sequence(0, on_slots() ? plan_.alone.size() : plan_.scenario.all_nodes());
    std::erase_if(targets, [&](uint32_t target) { return !knowledge_.applies(action_, target); });
    if (selector_.draws()) return draw(targets);

    std::erase_if(targets, [&](uint32_t target) { return !is_named(target); });
    if (targets.empty() && selector_.kind != Selector::Kind::kAll) {
      return fail(PSET_NOT_FOUND, "it applies to none of the chosen nodes");
    }
    return targets;
  }

 private:
  [[nodiscard]] bool on_slots() const { return hits_processes(action_); }
  [[nodiscard]] uint32_t node_of(uint32_t target) const {
    return on_slots() ? plan_.node_of(target) : target;
  }
  [[nodiscard]] bool on_coordinator(uint32_t target) const {
    return node_of(target) == coordinator_;
  }
  [[nodiscard]] bool must_include() const {
    return selector_.coordinator == Selector::Coordinator::kIncluded;
  }
  [[nodiscard]] bool can_be_hit(uint32_t target) const {
    return !on_slots() || plan_.alone[target];
  }

  [[nodiscard]] bool is_named(uint32_t target) const {
    return selector_.kind == Selector::Kind::kCoordinator
               ? on_coordinator(target)
               : may_name(selector_, plan_.scenario.cluster, node_of(target));
  }

  [[nodiscard]] bool fits_narrowing(uint32_t target) const {
    if (selector_.coordinator == Selector::Coordinator::kExcluded && on_coordinator(target)) {
      return false;
    }
    if (selector_.relays && !knowledge_.is_relay(node_of(target))) return false;
    const uint32_t rack = plan_.scenario.cluster.rack_of(node_of(target));
    if (std::ranges::count(selector_.except_racks, rack) != 0) return false;
    if (!selector_.set) return true;
    const auto is_member = [&, set = *selector_.set](uint32_t slot) {
      return knowledge_.is_member(slot, set);
    };
    return on_slots() ? is_member(target) : std::ranges::any_of(plan_.slots_of(target), is_member);
  }

  // The coordinator, or one of its processes: one that fits the narrowing if there is any.
  Targets draw_included(Targets targets) {
    std::erase_if(targets, [&](uint32_t one) { return !on_coordinator(one) || !can_be_hit(one); });
    std::stable_partition(targets.begin(), targets.end(),
                          [&](uint32_t one) { return fits_narrowing(one); });
    targets.resize(std::min<size_t>(targets.size(), 1));
    return targets;
  }

  Result<Targets> draw(Targets pool) {
    Targets victims = must_include() ? draw_included(pool) : Targets{};
    if (must_include() && victims.empty()) {
      return fail(PSET_NOT_FOUND, "it does not apply to the coordinator");
    }
    std::erase_if(pool, [&](uint32_t target) { return !fits_narrowing(target); });
    const size_t wanted = wanted_count(selector_, pool.size());
    std::erase_if(pool, [&](uint32_t target) {
      return !can_be_hit(target) || std::ranges::count(victims, target) > 0;
    });
    for (const uint32_t target : random_.sample(pool, wanted - victims.size())) {
      victims.push_back(target);
    }
    if (victims.size() < wanted) {
      return fail(PSET_NOT_FOUND, "it needs {} victims and can apply to {}", wanted,
                  victims.size());
    }
    std::ranges::sort(victims);
    return victims;
  }

  const Plan& plan_;
  Action action_;
  const Selector& selector_;
  const Knowledge& knowledge_;
  std::optional<uint32_t> coordinator_;
  Random random_;
};

}  // namespace

bool must_hit_coordinator(const Selector& selector) {
  return selector.kind == Selector::Kind::kCoordinator ||
         selector.coordinator == Selector::Coordinator::kIncluded;
}

bool needs_coordinator(const Selector& selector) {
  return selector.kind == Selector::Kind::kCoordinator ||
         selector.coordinator != Selector::Coordinator::kMaybe;
}

bool may_name(const Selector& selector, const ClusterSpec& cluster, uint32_t node) {
  const uint32_t number = selector.kind == Selector::Kind::kRacks ? cluster.rack_of(node) : node;
  return selector.numbers.empty() || std::ranges::count(selector.numbers, number) > 0;
}

size_t wanted_count(const Selector& selector, size_t candidates) {
  if (selector.kind == Selector::Kind::kCount) return selector.count;
  return std::max<size_t>(std::llround(selector.fraction * static_cast<double>(candidates)), 1);
}

Result<Targets> draw_victims(const Plan& plan, uint32_t occurrence, const Knowledge& knowledge) {
  return draw_victims(plan, occurrence, plan.event_of(occurrence).victims, knowledge);
}

Result<Targets> draw_victims(const Plan& plan, uint32_t occurrence, const Selector& selector,
                             const Knowledge& knowledge) {
  return Draw(plan, occurrence, selector, knowledge).run();
}

}  // namespace pset::drill
