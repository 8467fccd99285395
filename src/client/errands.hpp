// The keeper's looks at daemons' directories, whose disks may hang. They run on threads that exist
// only while there are some, so that no call and no heartbeat waits for one.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <optional>

namespace pset {

// Never destroyed. All calls need the keeper's lock.
class Errands {
 public:
  // `bell` is rung after each errand.
  explicit Errands(int bell) : bell_(bell) {}

  template <class Work>
  [[nodiscard]] auto run(Work work) {
    auto task = std::make_shared<std::packaged_task<decltype(work())()>>(std::move(work));
    auto result = task->get_future();
    post([task] { (*task)(); });
    return result;
  }

  // A child keeps whatever an errand had open at the fork.
  void note_fork() { ++forks_; }
  [[nodiscard]] uint64_t forks() const { return forks_; }

 private:
  void post(std::function<void()> errand);
  void serve();

  const int bell_;
  uint64_t forks_ = 0;
  std::mutex mutex_;  // guards the rest
  std::condition_variable posted_;
  std::deque<std::function<void()>> waiting_;
  size_t threads_ = 0;
  size_t busy_ = 0;
};

template <class Value>
[[nodiscard]] bool is_done(const std::future<Value>& errand) {
  return errand.valid() && errand.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

// Nothing unless the errand is done.
template <class Value>
[[nodiscard]] std::optional<Value> take_result(std::future<Value>& errand) {
  if (!is_done(errand)) return std::nullopt;
  return errand.get();
}

}  // namespace pset
