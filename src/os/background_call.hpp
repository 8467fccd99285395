// A call that may block, made on a thread of its own so that the launcher's loop goes on.
#pragma once

#include <csignal>
#include <future>
#include <memory>
#include <optional>
#include <thread>

namespace pset::launch {

template <class Answer>
class Errand {
 public:
  // `call` must own all that it uses: nobody waits for it, as a file system may never answer.
  template <class Call>
  void start(Call call) {
    auto task = std::make_shared<std::packaged_task<Answer()>>(std::move(call));
    std::future<Answer> answer = task->get_future();
    start_quiet_thread([task] { (*task)(); }).detach();
    answer_ = std::move(answer);
  }

  // For a call that the launcher can do without. False for lack of a thread, where start() throws.
  template <class Call>
  bool try_start(Call call) try {
    start(std::move(call));
    return true;
  } catch (const std::system_error&) {
    return false;
  }

  // Until its answer is taken.
  [[nodiscard]] bool is_out() const { return answer_.valid(); }

  [[nodiscard]] std::optional<Answer> take(std::chrono::milliseconds patience = {}) {
    if (!is_out() || answer_.wait_for(patience) != std::future_status::ready) return std::nullopt;
    return answer_.get();
  }

 private:
  std::future<Answer> answer_;
};

// Threads that take no signals.
// It has every signal blocked from its first instruction on. So the main thread gets them all, and
// a write to a closed pipe only fails.
template <class Body>
[[nodiscard]] std::thread start_quiet_thread(Body body) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  // Also if no thread can be had, which try_start() outlives.
  const auto unblock = [](const sigset_t* mask) { pthread_sigmask(SIG_SETMASK, mask, nullptr); };
  const std::unique_ptr<const sigset_t, decltype(unblock)> restorer(&before, unblock);
  return std::thread(std::move(body));
}

}  // namespace pset::launch
