// Lets the event loop's thread do work that is nearly always quick, but may hang. If it does,
// another thread runs the loop meanwhile. Unlike a Worker's job, work that is quick wakes no
// thread.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/timer.hpp"
#include "wire/stream.hpp"

namespace pset {

class LoopTakeover {
 public:
  // `grace` is how long the loop may go without a thread.
  LoopTakeover(uv_loop_t* loop, Duration grace);
  ~LoopTakeover();

  // Call it between two runs of the loop, of which the next may then stop early. When it returns,
  // the work is done and the loop is the caller's again.
  void cover(const std::function<void()>& work);
  // For the loop's callbacks: whether they run on the other thread.
  [[nodiscard]] bool is_running_loop() const {
    return thread_.get_id() == std::this_thread::get_id();
  }

 private:
  enum class State : uint8_t { kIdle, kUnattended, kStandingIn, kRecalled, kDismissed };

  void stand_by();

  uv_loop_t* loop_;
  Duration grace_;
  Timer timer_;
  Handle recall_;
  std::mutex mutex_;
  std::condition_variable handed_back_;
  State state_ = State::kIdle;
  std::thread thread_;
};

}  // namespace pset
