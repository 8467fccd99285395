// Runs work that may block, in order, on a thread of its own. The thread starts at once, since
// the user may have none left later. Nobody ever waits for it, so a job must own all that it uses.
#pragma once

#include <functional>
#include <memory>

#include "wire/stream.hpp"

namespace pset {

class Worker {
 public:
  explicit Worker(uv_loop_t* loop);
  Worker(Worker&&) = delete;
  // Jobs that have not begun are dropped, and no more answers are given.
  ~Worker();

  void run(std::function<void()> job);
  // Calls `take(job())` on the loop.
  template <class Job, class Take>
  void ask(Job job, Take take) {
    run([job = std::move(job), take = std::move(take), queues = queues_.get()] {
      answer(*queues, [take, outcome = job()] { take(outcome); });
    });
  }

 private:
  struct Queues;

  static void work(Queues& queues);
  static void answer(Queues& queues, std::function<void()> answer);
  void give_answers();

  std::shared_ptr<Queues> queues_;
  Handle bell_;
};

}  // namespace pset
