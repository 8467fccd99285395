// All of the job's programs, and the checks that need to see them together.
#pragma once

#include "sim/program.hpp"

namespace pset::sim {

class Population {
 public:
  explicit Population(Cluster& cluster);

  Program& start_program(Machine machine);
  // The live ones.
  [[nodiscard]] std::vector<Program*> on(Machine machine) const;
  [[nodiscard]] Program* any_on(Machine machine) const;
  void kill_processes(Machine machine);
  // The machine's daemon and processes.
  void power_off(Machine machine);
  void pause_processes(Machine machine);
  void resume_processes(Machine machine);
  void stall_processes(Machine machine);

  // An eviction fails the simulation unless the program was harmed or its machine is excused.
  void excuse(Machine machine) { excused_.insert(machine); }
  void excuse_all() { all_excused_ = true; }

  // A process in the job whose program is one of those; nothing if there is none.
  [[nodiscard]] std::optional<ProcessId> member(
      const std::function<bool(const Program&)>& wanted) const;
  // Names a dead process that is still in the job, or a live one that neither holds the current
  // view nor knows that it is out; nothing if there is none.
  [[nodiscard]] std::optional<std::string> disagreement() const;

 private:
  void check(const Change& change);
  void check_eviction(ProcessId process, Cause cause) const;
  void check_meeting(const Met& met) const;
  [[nodiscard]] bool has_offered(ProcessId member, const Met& met) const;
  [[nodiscard]] const Visit* visit_of(ProcessId member, const Met& met) const;

  Cluster& cluster_;
  std::deque<Program> programs_;
  std::multimap<Machine, Program*> by_machine_;
  std::map<ProcessId, const Program*> owners_;
  std::set<Machine> excused_;
  std::set<Machine> drained_;  // ever
  Duration meeting_limit_{};
  bool all_excused_ = false;
};

}  // namespace pset::sim
