#include "planning/inbox.hpp"

namespace pset {
namespace {

constexpr size_t kMaxWaitingBytes = (4U << 20) + Inbox::kKeptForAttaches;

bool is_forced_drain(const Request& request) {
  const auto* drain = std::get_if<Drain>(&request.action);
  return drain != nullptr && drain->forced;
}

}  // namespace

void Inbox::push(Request request) {
  if (request.base < floor_ || !known_.insert(request.id).second) return;
  waiting_bytes_ += weight_of(request);
  if (is_forced_drain(request)) ++forced_drains_;
  queue(urgency_of(request)).push_back(std::move(request));
}

size_t Inbox::room() const { return kMaxWaitingBytes - std::min(kMaxWaitingBytes, waiting_bytes_); }

Request Inbox::pop(Urgency kind, Index index) {
  Request oldest = std::move(queue(kind).front());
  queue(kind).pop_front();
  waiting_bytes_ -= weight_of(oldest);
  if (is_forced_drain(oldest)) --forced_drains_;
  answered_.push_back({oldest.id, index});
  if (answered_.size() > kRememberedOutcomes) {
    // Whoever has seen that entry without finding an outcome in it is not repeating this request.
    floor_ = answered_.front().index;
    known_.erase(answered_.front().id);
    answered_.pop_front();
  }
  return oldest;
}

void Inbox::drop_attaches(NodeId node) {
  std::erase_if(queue(Urgency::kComingOrGoing), [&](const Request& request) {
    if (request.node != node || !std::holds_alternative<Attach>(request.action)) return false;
    known_.erase(request.id);
    waiting_bytes_ -= weight_of(request);
    return true;
  });
}

}  // namespace pset
