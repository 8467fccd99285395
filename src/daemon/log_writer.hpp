// Carries out the node's writes, one at a time, without stalling the event loop.
#pragma once

#include <uv.h>

#include <memory>
#include <optional>

#include "storage/durable_log.hpp"

namespace pset {

class LogWriter {
 public:
  LogWriter(uv_loop_t* loop, std::unique_ptr<DurableLog> log);

  [[nodiscard]] DurableLog& log() { return *state_->log; }

  // On a memory file system the write is done before this returns: there, handing it to a thread
  // would cost more than the write. Otherwise the loop wakes when it is done.
  void start(const Write& write);
  [[nodiscard]] bool busy() const { return state_->in_flight != nullptr; }
  // The fate of the last write, once.
  [[nodiscard]] std::optional<Result<>> take_outcome();

 private:
  struct State {
    std::unique_ptr<DurableLog> log;
    uv_work_t work{};
    std::shared_ptr<State> in_flight;  // keeps this alive for the thread, if the writer goes first
    std::optional<Result<>> outcome;
    bool was_quick = true;

    void sync();
  };

  uv_loop_t* loop_;
  bool in_memory_;
  std::shared_ptr<State> state_;
};

}  // namespace pset
