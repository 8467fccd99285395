#include "directory/inbox.hpp"

namespace pset {
namespace {

constexpr size_t kMaxWaiting = 1U << 17;
constexpr size_t kMaxWaitingBytes = 16U << 20;  // of publishes and the like, as encoded
constexpr size_t kMaxAnswered = 1U << 16;       // three full batches

}  // namespace

bool is_coming_or_going(const Request& request) {
  return std::holds_alternative<Attach>(request.action) ||
         std::holds_alternative<Leave>(request.action);
}

void Inbox::push(Request request) {
  const bool urgent = std::holds_alternative<DeclareDead>(request.action);
  const bool full = waiting_.size() >= kMaxWaiting || waiting_bytes_ >= kMaxWaitingBytes;
  if (request.base < floor_ || (full && !urgent) || !known_.insert(request.id).second) return;
  const size_t bytes = encode(request.action).size();
  waiting_bytes_ += bytes;
  if (is_coming_or_going(request)) ++comings_and_goings_;
  waiting_.insert(urgent ? waiting_.begin() : waiting_.end(), {std::move(request), bytes});
}

const Request* Inbox::front() const {
  return waiting_.empty() ? nullptr : &waiting_.front().request;
}

Request Inbox::pop(Index index) {
  Waiting oldest = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_bytes_ -= oldest.bytes;
  if (is_coming_or_going(oldest.request)) --comings_and_goings_;
  answered_.push_back({oldest.request.id, index});
  if (answered_.size() > kMaxAnswered) {
    // Whoever has seen that entry without finding an outcome in it is not repeating this request.
    floor_ = answered_.front().index;
    known_.erase(answered_.front().id);
    answered_.pop_front();
  }
  return std::move(oldest.request);
}

void Inbox::drop_attaches(const Bitmap& nodes) {
  std::erase_if(waiting_, [&](const Waiting& waiting) {
    const Request& request = waiting.request;
    if (!nodes.test(request.node) || !std::holds_alternative<Attach>(request.action)) return false;
    known_.erase(request.id);
    waiting_bytes_ -= waiting.bytes;
    --comings_and_goings_;
    return true;
  });
}

}  // namespace pset
