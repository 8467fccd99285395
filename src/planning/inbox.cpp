#include "planning/inbox.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

constexpr size_t kMaxWaitingBytes = (4U << 20) + Inbox::kKeptForAttaches;

bool is_forced_drain(const Request& request) {
  const auto* drain = std::get_if<Drain>(&request.action);
  return drain != nullptr && drain->forced;
}

uint64_t bit_of(RequestId id) { return uint64_t{1} << id.value % 64; }

}  // namespace

void Inbox::push(Request request) {
  if (request.base < floor_) return;
  const uint32_t count = count_of(request);
  if (count == 1) {
    if (learn(request.id)) enqueue(std::move(request));
    return;
  }
  // A node that repeats its attaches may group them anew, with others that are no repeats.
  for (uint32_t begin = 0, end = 0; begin < count; begin = ++end) {
    while (end < count && learn(RequestId(request.id.value + end))) ++end;
    if (end > begin) enqueue(part_of(request, begin, end - begin));
  }
}

bool Inbox::learn(RequestId id) {
  uint64_t& bits = known_[id.value / 64];
  return (std::exchange(bits, bits | bit_of(id)) & bit_of(id)) == 0;
}

void Inbox::forget(RequestId first, uint32_t count) {
  for (RequestId id = first; count > 0; --count, id = id.next()) {
    if ((known_[id.value / 64] &= ~bit_of(id)) == 0) known_.erase(id.value / 64);
  }
}

void Inbox::enqueue(Request request) {
  followers_ += count_of(request) - 1;
  waiting_bytes_ += weight_of(request);
  if (is_forced_drain(request)) ++forced_drains_;
  if (std::holds_alternative<Keep>(request.action)) ++commits_;
  queue(urgency_of(request)).push_back(std::move(request));
}

size_t Inbox::room() const { return kMaxWaitingBytes - std::min(kMaxWaitingBytes, waiting_bytes_); }

Request Inbox::pop(Urgency kind, Index index) {
  Request oldest = std::move(queue(kind).front());
  queue(kind).pop_front();
  waiting_bytes_ -= weight_of(oldest);
  if (is_forced_drain(oldest)) --forced_drains_;
  if (std::holds_alternative<Keep>(oldest.action)) --commits_;
  followers_ -= count_of(oldest) - 1;
  answered_.push_back({oldest.id, count_of(oldest), index});
  if (answered_.size() > kRememberedOutcomes) {
    // Whoever has seen that entry without finding an outcome in it is not repeating this request.
    floor_ = answered_.front().index;
    forget(answered_.front().id, answered_.front().count);
    answered_.pop_front();
  }
  return oldest;
}

size_t Inbox::advance_commits(const std::function<bool(const Keep&)>& chosen) {
  const auto is_chosen = [&](const Request& request) {
    const auto* keep = std::get_if<Keep>(&request.action);
    return keep != nullptr && chosen(*keep);
  };
  std::deque<Request>& changes = queue(Urgency::kChange);
  if (std::ranges::none_of(changes, is_chosen)) return 0;
  return std::stable_partition(changes.begin(), changes.end(), is_chosen) - changes.begin();
}

void Inbox::drop_attaches(NodeId node) {
  std::erase_if(queue(Urgency::kComingOrGoing), [&](const Request& request) {
    if (request.node != node || !std::holds_alternative<Attach>(request.action)) return false;
    forget(request.id, count_of(request));
    followers_ -= count_of(request) - 1;
    waiting_bytes_ -= weight_of(request);
    return true;
  });
}

}  // namespace pset
