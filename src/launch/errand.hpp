// A call that may block, made on a thread of its own so that the launcher's loop goes on.
#pragma once

#include <future>
#include <optional>

#include "launch/quiet_thread.hpp"

namespace pset::launch {

template <class Answer>
class Errand {
 public:
  // `call` must own all that it uses: nobody waits for it, as a file system may never answer.
  template <class Call>
  void start(Call call) {
    auto task = std::make_shared<std::packaged_task<Answer()>>(std::move(call));
    answer_ = task->get_future();
    start_quiet_thread([task] { (*task)(); }).detach();
  }

  // Until its answer is taken.
  [[nodiscard]] bool is_out() const { return answer_.valid(); }

  [[nodiscard]] std::optional<Answer> take() {
    if (!is_out() || answer_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
      return std::nullopt;
    return answer_.get();
  }

 private:
  std::future<Answer> answer_;
};

}  // namespace pset::launch
