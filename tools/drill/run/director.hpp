// Makes each of the plan's occurrences happen at its time, or inside the round or meeting that it
// waits for. Throws std::runtime_error if one can't be made to happen.
#pragma once

#include <set>

#include "run/casting.hpp"
#include "run/injector.hpp"
#include "run/meter.hpp"

namespace pset::drill {

class Director {
 public:
  struct Crew {
    const Plan& plan;
    Agenda& agenda;
    Journal& journal;
    Board& board;
    Cluster& cluster;
    Injector& injector;
    Survey& survey;
    Meter& meter;
  };

  explicit Director(const Crew& crew) : crew_(crew) {}

  // Leaves out the occurrences that are due before `from`.
  void begin(Casting& casting, Nanos start, Nanos from);
  // Strikes for those that wait at a gate which someone has reached.
  void watch_gates();
  // Call it when the scenario's time is up. Throws if an occurrence is still waiting.
  void end();

  [[nodiscard]] Nanos last_strike() const { return last_strike_; }
  // Whether victims of an `over_s` window are still to be hit, an event waits for its turn, or a
  // `for_s` that is planned to end within the scenario has not.
  [[nodiscard]] bool is_striking() const { return strikes_to_come_ > 0; }
  // Whether an occurrence waits for a round, a meeting or a coordinator.
  [[nodiscard]] bool is_waiting() const;

 private:
  using Targets = std::vector<uint32_t>;
  using Window = std::multimap<Nanos, uint32_t>;  // victims, by when they are hit
  // An `over_s` or a `for_s` that has begun.
  struct Span {
    Nanos planned_end;  // after the start
    Nanos end;
  };

  void prepare_storm(uint32_t occurrence);
  void wait_at_gate(uint32_t occurrence);
  void follow_coordinator();
  void take_turn(uint32_t occurrence, Nanos time);
  void come_due(uint32_t occurrence);
  void watch_gate(During during, Gate& gate);
  void strike(uint32_t occurrence, Nanos held_since);

  void hit_due(uint32_t occurrence, const Targets& chosen, Window window, Nanos held_since);
  void hit(uint32_t occurrence, const Targets& victims, const Targets& chosen, Nanos held_since);
  void release_storm(uint32_t occurrence, Nanos time);
  void record(Strike strike);
  [[nodiscard]] Gate& gate_for(During during) const;
  [[noreturn]] void give_up(uint32_t occurrence, std::string_view cause) const;

  Crew crew_;
  Casting* casting_ = nullptr;
  Nanos start_{};
  Nanos last_strike_{};
  bool ended_ = false;
  bool following_ = false;
  std::map<During, std::vector<uint32_t>> at_gate_;
  std::set<uint32_t> without_coordinator_;
  std::vector<Span> spans_;
  uint32_t strikes_to_come_ = 0;
};

}  // namespace pset::drill
