#include "overlay/window.hpp"

#include <algorithm>

namespace pset {
namespace {

// So that a window has at most 128, and receipts stay short.
constexpr size_t kLeastParcelBytes = 1024;
// A large parcel may only be slow.
constexpr int kMostPatiences = 4;

}  // namespace

const Upward& Window::add(Time now, Parcel parcel) {
  const size_t bytes = std::max(parcel.upward.weight(), kLeastParcelBytes);
  bytes_ += bytes;
  parcel.upward.pressing |= bytes_ > kBytes / 2;
  return sent_.emplace_back(Sent{std::move(parcel), bytes, now}).parcel.upward;
}

void Window::acknowledge(Time now, const Receipt& receipt, Receipts& below) {
  sent_.remove_if([&](Sent& sent) {
    const uint64_t number = sent.parcel.upward.number;
    if (receipt.keeps(number)) sent.heard_at = now;
    if (!receipt.has_delivered(number)) return false;
    below.deliver(now, sent.parcel.covers);
    bytes_ -= sent.bytes;
    return true;
  });
}

void Window::rewind() {
  for (Sent& sent : sent_) {
    sent.heard_at = Time::min();
    sent.tries = 0;
  }
}

void Window::repeat_overdue(Time now, Duration patience,
                            const std::function<void(const Upward&)>& send) {
  for (Sent& sent : sent_) {
    if (now < sent.heard_at + std::min(sent.tries + 1, kMostPatiences) * patience) continue;
    sent.heard_at = now;
    sent.tries = std::min(sent.tries + 1, kMostPatiences);
    sent.parcel.upward.hops = 0;  // whatever circle it was in has had time to open
    send(sent.parcel.upward);
  }
}

}  // namespace pset
