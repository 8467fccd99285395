// Drives each Node directly with attaches, publishes, arrivals, deaths and asks for 'latest'.
#pragma once

#include "sim/cluster.hpp"

namespace pset::sim {

class Workload {
 public:
  explicit Workload(Cluster& cluster);
  ~Workload();

  [[nodiscard]] Layout layout() const;
  void begin();
  void stop() { active_ = false; }
  // Publishes and asks for 'latest' on a machine. The function tells whether both have succeeded.
  [[nodiscard]] std::function<bool()> probe(Machine machine);
  [[nodiscard]] std::optional<std::string> disagreement() const { return std::nullopt; }

  void refill(Machine machine);
  void kill_a_process(Machine machine);
  void kill_processes(Machine /*machine*/) {}
  void pause_a_process(Machine /*machine*/) {}
  void pause_processes(Machine /*machine*/) {}
  void resume_processes(Machine /*machine*/) {}
  void excuse(Machine machine) { excused_.insert(machine); }
  void excuse_all() { all_excused_ = true; }

 private:
  class Driver;
  void act();

  Cluster& cluster_;
  std::vector<std::unique_ptr<Driver>> drivers_;
  bool active_ = false;
  std::set<Machine> excused_;
  bool all_excused_ = false;
  std::map<ProcessId, NodeId> seats_;
};

}  // namespace pset::sim
