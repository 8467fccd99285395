#include "agent/board.hpp"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <memory>

#include "agent/require.hpp"

namespace pset::bench {
namespace {

template <class T>
T* map_shared(size_t count) {
  void* memory =
      ::mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  require(memory != MAP_FAILED, "cannot map memory for {} agents", count);
  std::uninitialized_value_construct_n(static_cast<T*>(memory), count);
  return static_cast<T*>(memory);
}

// std::atomic's own waits don't reach across processes.
void wait_while(std::atomic<uint32_t>& word, uint32_t value, const timespec* patience = nullptr) {
  ::syscall(SYS_futex, &word, FUTEX_WAIT, value, patience);
}

void wake_all(std::atomic<uint32_t>& word) { ::syscall(SYS_futex, &word, FUTEX_WAKE, INT_MAX); }

}  // namespace

Board::Board(size_t agents)
    : shared_(map_shared<Shared>(1)), outcomes_(map_shared<Outcome>(agents), agents) {}

void Board::open(const Step& step, uint32_t players) {
  std::ranges::fill(outcomes_, Outcome{});
  shared_->step = step;
  shared_->unfinished = players;
  ++shared_->steps;
  wake_all(shared_->steps);
}

bool Board::await_finish(std::chrono::milliseconds patience) {
  const timespec limit{patience.count() / 1000, patience.count() % 1000 * 1'000'000};
  if (const uint32_t left = unfinished()) wait_while(shared_->unfinished, left, &limit);
  return unfinished() == 0;
}

std::string_view Board::failure() const { return {shared_->reason.data(), shared_->reason_length}; }

Step Board::await_step() {
  while (shared_->steps == steps_seen_) wait_while(shared_->steps, steps_seen_);
  ++steps_seen_;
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
