// One machine's agents, an OS process each. Every system is timed here, by the same code.
#pragma once

#include <sys/types.h>

#include <vector>

#include "agent/board.hpp"
#include "agent/plan.hpp"

namespace pset::bench {

class Crew {
 public:
  // Forks the agents. They die with this process.
  explicit Crew(Setup setup);

  // Returns when every agent has done its part. Throws if one fails or takes a minute, or if
  // their answers differ.
  [[nodiscard]] Outcome play(const Step& step);

 private:
  [[noreturn]] void serve(size_t index);
  void await_agents();

  const Setup setup_;
  Board board_;
  std::vector<pid_t> pids_;  // 0 once killed
};

}  // namespace pset::bench
