// An event loop for one test, and loopback addresses that no other test program has.
#pragma once

#include <unistd.h>

#include <functional>
#include <stdexcept>

#include "base/address.hpp"
#include "wire/stream.hpp"

namespace pset {

inline Address test_address(uint16_t number) {
  return make_address(0x7f800000 + static_cast<uint32_t>(::getpid()), 17000 + number);
}

// Declare it before whatever has handles on it.
class TestLoop {
 public:
  TestLoop() { PSET_ASSERT(uv_loop_init(&loop_) == 0); }
  TestLoop(const TestLoop&) = delete;
  TestLoop& operator=(const TestLoop&) = delete;
  ~TestLoop() {
    uv_run(&loop_, UV_RUN_DEFAULT);
    uv_loop_close(&loop_);
  }

  uv_loop_t* get() { return &loop_; }

  // Asks `done` before each poll. The time limit only turns a hang into a failure.
  void run_until(const std::function<bool()>& done) {
    const Handle ticker = make_handle(&loop_, nullptr, uv_timer_init);
    uv_timer_start(
        &ticker->timer, [](uv_timer_t*) {}, 1, 1);
    const Time limit = current_time() + std::chrono::seconds(60);
    while (!done()) {
      if (current_time() > limit) throw std::runtime_error("the awaited event never came");
      uv_run(&loop_, UV_RUN_ONCE);
    }
  }

 private:
  uv_loop_t loop_{};
};

}  // namespace pset
