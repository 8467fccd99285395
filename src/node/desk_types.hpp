// What the parts of the desk have in common.
#pragma once

#include <algorithm>
#include <vector>

#include "node/desk_messages.hpp"

namespace pset {

using ConnectionId = Tagged<struct ConnectionTag, uint64_t>;  // from 1, never reused by one desk

struct DeskReply {
  ConnectionId to;
  ToClient message;
};
using DeskReplies = std::vector<DeskReply>;

// A whole job attaches at once, and each repeat of that is 40,000 requests for the coordinator. So
// one that is not alone rests for longer than the planner may rightly keep it, or until a new term.
constexpr Duration kAttachRest = std::chrono::seconds(1);

// When to send again what the log does not show yet. The gaps grow, because a start-up or a
// meeting can rightly take minutes.
class Repeater {
 public:
  // Something was sent for the first time.
  void start(Time now) {
    gap_ = kFirstGap;
    due_ = std::min(due_, now + gap_);
  }
  void hurry(Time now) {
    gap_ = kFirstGap / 2;
    if (due_ != kNever) due_ = now;
  }
  void rest_until(Time time) { due_ = std::max(due_, time); }
  void stop() { due_ = kNever; }
  // Whether to repeat now.
  [[nodiscard]] bool fire(Time now) {
    if (now < due_) return false;
    gap_ = std::min(gap_ * 2, kLongestGap);
    due_ = now + gap_;
    return true;
  }
  [[nodiscard]] Time deadline() const { return due_; }

 private:
  static constexpr Duration kFirstGap = std::chrono::milliseconds(300);
  static constexpr Duration kLongestGap = std::chrono::milliseconds(1200);

  Duration gap_ = kFirstGap;
  Time due_ = kNever;
};

}  // namespace pset
