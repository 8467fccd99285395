#include "client/poller.hpp"

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <limits>

namespace pset {
namespace {

int milliseconds_until(Time deadline) {
  if (deadline == kNever) return -1;
  if (deadline == Time()) return 0;
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - read_clock());
  return static_cast<int>(std::clamp<int64_t>(left.count(), 0, std::numeric_limits<int>::max()));
}

}  // namespace

Result<Poller> Poller::create() {
  Descriptor epoll(::epoll_create1(EPOLL_CLOEXEC));
  if (!epoll) return fail_errno("create an epoll");
  return Poller(std::move(epoll));
}

Result<> Poller::add(int descriptor, const void* tag) {
  epoll_event event{EPOLLIN | EPOLLET, {.ptr = const_cast<void*>(tag)}};
  if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    return fail_errno("watch a descriptor");
  }
  return {};
}

void Poller::remove(int descriptor) {
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

std::vector<const void*> Poller::wait(Time deadline) {
  std::array<epoll_event, 16> events{};
  const int count =
      ::epoll_wait(epoll_.get(), events.data(), events.size(), milliseconds_until(deadline));
  std::vector<const void*> tags;
  for (int position = 0; position < count; ++position) {
    if (const void* tag = events[position].data.ptr) tags.push_back(tag);
  }
  return tags;
}

}  // namespace pset
