#include "daemon/worker.hpp"

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

namespace pset {

struct Worker::Queues {
  std::mutex mutex;
  std::condition_variable filled;
  std::deque<std::function<void()>> jobs;
  std::deque<std::function<void()>> answers;
  uv_async_t* bell = nullptr;  // null once the worker has gone
};

Worker::Worker(uv_loop_t* loop)
    : queues_(std::make_shared<Queues>()),
      bell_(make_handle(loop, this, uv_async_init, [](uv_async_t* bell) {
        static_cast<Worker*>(bell->data)->give_answers();
      })) {
  queues_->bell = &bell_->async;
  std::thread([queues = queues_] { work(*queues); }).detach();
}

Worker::~Worker() {
  const std::lock_guard lock(queues_->mutex);
  queues_->bell = nullptr;
  queues_->filled.notify_one();
}

void Worker::run(std::function<void()> job) {
  {
    const std::lock_guard lock(queues_->mutex);
    queues_->jobs.push_back(std::move(job));
  }
  queues_->filled.notify_one();
}

void Worker::work(Queues& queues) {
  for (;;) {
    std::unique_lock lock(queues.mutex);
    queues.filled.wait(lock, [&] { return !queues.bell || !queues.jobs.empty(); });
    if (!queues.bell) return;
    const std::function<void()> job = std::move(queues.jobs.front());
    queues.jobs.pop_front();
    lock.unlock();
    job();
  }
}

void Worker::answer(Queues& queues, std::function<void()> answer) {
  const std::lock_guard lock(queues.mutex);
  queues.answers.push_back(std::move(answer));
  if (queues.bell) uv_async_send(queues.bell);
}

void Worker::give_answers() {
  std::unique_lock lock(queues_->mutex);
  const std::deque<std::function<void()>> answers = std::exchange(queues_->answers, {});
  lock.unlock();
  for (const std::function<void()>& answer : answers) answer();
}

}  // namespace pset
