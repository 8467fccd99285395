#include "daemon/log_writer.hpp"

#include "wire/stream.hpp"

namespace pset {
namespace {

// Even a memory file system is slow on a node that swaps. The thread then takes over, until a write
// is quick again.
constexpr Duration kSlowWrite = std::chrono::milliseconds(20);

}  // namespace

LogWriter::LogWriter(uv_loop_t* loop, std::unique_ptr<DurableLog> log)
    : loop_(loop), in_memory_(log->in_memory()), state_(std::make_shared<State>()) {
  state_->log = std::move(log);
  state_->work.data = state_.get();
}

void LogWriter::start(const Write& write) {
  PSET_ASSERT(!busy() && !state_->outcome);
  state_->log->prepare(write);
  if (in_memory_ && state_->was_quick) return state_->sync();

  state_->in_flight = state_;
  uv_queue_work(
      loop_, &state_->work, [](uv_work_t* work) { static_cast<State*>(work->data)->sync(); },
      [](uv_work_t* work, int /*status*/) {
        static_cast<State*>(work->data)->in_flight = nullptr;
      });
}

std::optional<Result<>> LogWriter::take_outcome() {
  if (busy()) return std::nullopt;
  std::optional<Result<>> outcome = std::exchange(state_->outcome, std::nullopt);
  if (outcome && outcome->has_value()) state_->log->finish();
  return outcome;
}

void LogWriter::State::sync() {
  const Time start = current_time();
  outcome = log->sync();
  was_quick = current_time() - start < kSlowWrite;
}

}  // namespace pset
