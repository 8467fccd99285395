#include "agent/board.hpp"

#include <sys/mman.h>

#include <algorithm>

#include "agent/require.hpp"

namespace pset::bench {
namespace {

// Only the pages that are used take memory.
constexpr size_t kMostAgents = 1 << 21;

// All zeros.
template <class T>
T* map_shared(size_t count) {
  void* memory =
      ::mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  require(memory != MAP_FAILED, "cannot map memory for {} agents", count);
  return static_cast<T*>(memory);
}

}  // namespace

Board::Board() : shared_(map_shared<Shared>(1)), outcomes_(map_shared<Outcome>(kMostAgents), 0) {}

size_t Board::add_agent() {
  require(outcomes_.size() < kMostAgents, "too many agents");
  outcomes_ = {outcomes_.data(), outcomes_.size() + 1};
  return outcomes_.size() - 1;
}

void Board::open(const Step& step, uint32_t players) {
  std::ranges::fill(outcomes_, Outcome{});
  shared_->step = step;
  shared_->unfinished = players;
  steps_seen_ = ++shared_->steps;  // an agent that is forked later begins with the next
  wake_all(shared_->steps);
}

bool Board::await_finish(std::chrono::milliseconds patience) {
  const timespec limit{patience.count() / 1000, patience.count() % 1000 * 1'000'000};
  if (const uint32_t left = unfinished()) wait_while(shared_->unfinished, left, &limit);
  return unfinished() == 0;
}

std::string_view Board::failure() const { return {shared_->reason.data(), shared_->reason_length}; }

Step Board::await_step() {
  wait_until(shared_->steps, ++steps_seen_);
  return shared_->step;
}

void Board::finish(size_t agent, const Outcome& outcome) {
  outcomes_[agent] = outcome;
  if (--shared_->unfinished == 0) wake_all(shared_->unfinished);
}

void Board::fail(std::string_view reason) {
  if (shared_->failing.test_and_set()) return;
  shared_->reason_length = reason.copy(shared_->reason.data(), shared_->reason.size());
}

}  // namespace pset::bench
