#include "plan/foresight.hpp"

#include "plan/random.hpp"
#include "plan/victims.hpp"

namespace pset::drill {
namespace {

using Targets = std::vector<uint32_t>;

// The job as the plan's events leave it, one after another.
class Foresight : public Knowledge {
 public:
  explicit Foresight(const Plan& plan)
      : plan_(plan),
        joined_(plan.scenario.cluster.first_nodes()),
        daemons_(plan.scenario.all_nodes()),
        processes_(plan.alone.size()) {}

  Result<Targets> play(uint32_t occurrence) {
    const Event& event = plan_.event_of(occurrence);
    time_ = plan_.occurrences[occurrence].at;
    by_machine_ = event.cuts_network() || event.outside;
    auto victims = choose(occurrence, event);
    if (victims) {
      for (const uint32_t victim : *victims) note(event, victim);
    }
    return victims;
  }

  [[nodiscard]] bool applies(Action action, uint32_t target) const override {
    const uint32_t node = hits_processes(action) ? plan_.node_of(target) : target;
    if (node >= joined_) return false;
    if (by_machine_) return node == plan_.site.first_node_of(plan_.site.machine_of(node));
    const State& state = hits_processes(action) ? processes_[target] : daemons_[target];
    // The coordinator may be among the dead, so only its machine knows whom a restart applies to.
    if (action == Action::kRestart) return state.dead || !drawing_;
    return !state.dead && state.frozen_until <= time_;
  }
  [[nodiscard]] bool is_member(uint32_t slot, uint32_t set) const override {
    return std::ranges::binary_search(plan_.first_members[set], slot);
  }
  [[nodiscard]] bool is_relay(uint32_t /*node*/) const override { return true; }
  [[nodiscard]] std::optional<uint32_t> coordinator() const override { return std::nullopt; }

 private:
  struct State {
    bool dead = false;
    Nanos frozen_until{};
  };

  Result<Targets> choose(uint32_t occurrence, const Event& event) {
    if (event.action == Action::kHeal || event.action == Action::kStorm) return {};
    if (event.action == Action::kJoin) {
      return sequence(std::exchange(joined_, joined_ + event.count), event.count);
    }
    Selector selector = event.victims;
    if (event.action == Action::kPublish) return publisher(occurrence);
    if (selector.kind == Selector::Kind::kCoordinator) return {};
    if (selector.coordinator == Selector::Coordinator::kIncluded) {
      selector.coordinator = Selector::Coordinator::kMaybe;
      if (selector.kind == Selector::Kind::kCount && --selector.count == 0) return {};
    }
    drawing_ = selector.draws();
    if (by_machine_ && !drawing_) {
      Targets named = sequence(0, daemons_.size());
      std::erase_if(named, [&](auto node) { return !may_name(selector, cluster(), node); });
      return plan_.site.widen(named);
    }
    return draw_victims(plan_, occurrence, selector, *this).map([&](const Targets& drawn) {
      return by_machine_ ? plan_.site.widen(drawn) : drawn;
    });
  }

  [[nodiscard]] Result<Targets> publisher(uint32_t occurrence) const {
    Targets slots = sequence(0, processes_.size());
    std::erase_if(slots, [&](uint32_t slot) {
      return !applies(Action::kKillProcess, slot) || daemons_[plan_.node_of(slot)].dead;
    });
    if (slots.empty()) return fail(PSET_NOT_FOUND, "no process is in the job");
    return Targets{Random(plan_.scenario.seed).stream("publisher", occurrence).pick(slots)};
  }

  void note(const Event& event, uint32_t victim) {
    const Action action = event.action;
    const auto strike = [&](State& state) {
      if (event.lasts) state.frozen_until = time_ + event.over + *event.lasts;
      if (!event.lasts) state.dead = action != Action::kRestart;
    };
    if (hits_processes(action)) return strike(processes_[victim]);
    if (action > Action::kRestart) return;
    strike(daemons_[victim]);
    if (action == Action::kKillDaemon) return;
    for (const uint32_t slot : plan_.slots_of(victim)) strike(processes_[slot]);
  }

  [[nodiscard]] const ClusterSpec& cluster() const { return plan_.scenario.cluster; }

  const Plan& plan_;
  uint32_t joined_;
  std::vector<State> daemons_;
  std::vector<State> processes_;
  // ---- Of the occurrence in hand ----
  Nanos time_{};
  bool by_machine_ = false;
  bool drawing_ = false;
};

}  // namespace

Result<std::vector<Targets>> foresee_victims(const Plan& plan) {
  Foresight foresight(plan);
  std::vector<Targets> all;
  for (uint32_t occurrence = 0; occurrence < plan.occurrences.size(); ++occurrence) {
    auto victims = foresight.play(occurrence);
    if (!victims)
      return fail(PSET_BAD_ARGUMENT, "{}", plan.complaint(occurrence, victims.error().message));
    all.push_back(std::move(*victims));
  }
  return all;
}

}  // namespace pset::drill
