// The memory that a crew shares with its agents: the step under way, and what each made of it.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <span>
#include <string_view>

#include "agent/futex.hpp"
#include "agent/plan.hpp"

namespace pset::bench {

// Made before the forks, and never unmapped.
class Board {
 public:
  Board();

  // ---- For the crew ----
  // Returns its index. Call it before the fork.
  size_t add_agent();
  // `players` agents must call finish().
  void open(const Step& step, uint32_t players);
  // Whether they all have.
  [[nodiscard]] bool await_finish(std::chrono::milliseconds patience);
  [[nodiscard]] uint32_t unfinished() const { return shared_->unfinished; }
  [[nodiscard]] std::span<const Outcome> outcomes() const { return outcomes_; }
  [[nodiscard]] uint32_t reads() const { return shared_->reads; }
  // The first failure's reason, or nothing.
  [[nodiscard]] std::string_view failure() const;

  // ---- For an agent ----
  [[nodiscard]] Step await_step();
  void finish(size_t agent, const Outcome& outcome);
  void count_read() { ++shared_->reads; }
  void fail(std::string_view reason);

 private:
  struct Shared {
    Step step;
    Word steps;
    Word unfinished;
    Word reads;
    std::atomic_flag failing;
    std::atomic<size_t> reason_length;
    std::array<char, 1024> reason;
  };

  Shared* shared_;
  std::span<Outcome> outcomes_;
  uint32_t steps_seen_ = 0;
};

}  // namespace pset::bench
