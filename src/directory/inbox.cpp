#include "directory/inbox.hpp"

namespace pset {
namespace {

constexpr size_t kMaxWaitingBytes = 4U << 20;  // two full batches of attaches

}  // namespace

bool is_coming_or_going(const Request& request) {
  return std::holds_alternative<Attach>(request.action) ||
         std::holds_alternative<Leave>(request.action);
}

void Inbox::push(Request request) {
  const bool urgent = std::holds_alternative<DeclareDead>(request.action);
  if (request.base < floor_ || !known_.insert(request.id).second) return;
  const size_t bytes = weight_of(request);
  waiting_bytes_ += bytes;
  if (is_coming_or_going(request)) ++comings_and_goings_;
  waiting_.insert(urgent ? waiting_.begin() : waiting_.end(), {std::move(request), bytes});
}

size_t Inbox::room() const { return kMaxWaitingBytes - std::min(kMaxWaitingBytes, waiting_bytes_); }

const Request* Inbox::front() const {
  return waiting_.empty() ? nullptr : &waiting_.front().request;
}

Request Inbox::pop(Index index) {
  Waiting oldest = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_bytes_ -= oldest.bytes;
  if (is_coming_or_going(oldest.request)) --comings_and_goings_;
  answered_.push_back({oldest.request.id, index});
  if (answered_.size() > kRememberedOutcomes) {
    // Whoever has seen that entry without finding an outcome in it is not repeating this request.
    floor_ = answered_.front().index;
    known_.erase(answered_.front().id);
    answered_.pop_front();
  }
  return std::move(oldest.request);
}

void Inbox::drop_attaches(NodeId node) {
  std::erase_if(waiting_, [&](const Waiting& waiting) {
    const Request& request = waiting.request;
    if (request.node != node || !std::holds_alternative<Attach>(request.action)) return false;
    known_.erase(request.id);
    waiting_bytes_ -= waiting.bytes;
    --comings_and_goings_;
    return true;
  });
}

}  // namespace pset
