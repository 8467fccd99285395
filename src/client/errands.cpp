#include "client/errands.hpp"

#include <utility>

#include "client/thread.hpp"
#include "local/greeting.hpp"

namespace pset {
namespace {

constexpr size_t kMostThreads = 4;  // one for each kind of errand that a link has
constexpr std::chrono::seconds kLongestRest{1};

}  // namespace

void Errands::post(std::function<void()> errand) {
  const std::lock_guard lock(mutex_);
  const auto body = [](void* self) -> void* {
    static_cast<Errands*>(self)->serve();
    return nullptr;
  };
  if (threads_ <= busy_ + waiting_.size() && threads_ < kMostThreads && start_thread(body, this))
    ++threads_;
  if (threads_ == 0) {  // a process at its limit of threads must still find its daemon
    errand();
    return ring_bell(bell_);
  }
  waiting_.push_back(std::move(errand));
  posted_.notify_one();
}

void Errands::serve() {
  std::unique_lock lock(mutex_);
  while (posted_.wait_for(lock, kLongestRest, [this] { return !waiting_.empty(); })) {
    std::function<void()> errand = std::move(waiting_.front());
    waiting_.pop_front();
    ++busy_;
    lock.unlock();
    std::exchange(errand, nullptr)();
    lock.lock();
    --busy_;
    ring_bell(bell_);
  }
  --threads_;
}

}  // namespace pset
