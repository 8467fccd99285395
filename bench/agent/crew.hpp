// One machine's agents, an OS process each. Every system is timed here, by the same code.
#pragma once

#include <sys/types.h>

#include <vector>

#include "agent/agent.hpp"
#include "agent/board.hpp"
#include "agent/plan.hpp"

namespace pset::bench {

class Crew {
 public:
  explicit Crew(Setup setup) : setup_(std::move(setup)) {}

  // Forks an agent, which takes part from the next step on. It dies with this process.
  void recruit(const Part& part);

  // Returns when every agent has done its part. Throws if one fails or takes a minute, or if
  // their answers differ.
  [[nodiscard]] Outcome play(const Step& step);

 private:
  struct Member {
    Part part;
    pid_t pid;  // 0 once killed
  };

  [[noreturn]] void serve(const Part& part, size_t index);
  [[noreturn]] void read_for_ever(Agent& agent, const Part& part);
  void await_agents();

  const Setup setup_;
  Board board_;
  std::vector<Member> members_;
};

}  // namespace pset::bench
