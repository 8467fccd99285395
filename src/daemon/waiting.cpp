#include "daemon/waiting.hpp"

#include "agreement/quorum.hpp"

namespace pset {
namespace {

// Longer than an election or an ordinary start, which are not worth a line from every node.
constexpr Duration kQuietWait = std::chrono::seconds(3);

std::string describe_wait(const admin::Status& status) {
  if (status.job != JobId()) {
    return fmt::format(
        "waiting for a quorum, which takes at least {} of the {} daemons; pset status says what is "
        "missing",
        majority_of(status.roster_size), status.roster_size);
  }
  return fmt::format(
      "waiting {}for a listed host that runs the job, with the same host list, job name and key",
      status.listed ? "for pset init, or " : "");
}

}  // namespace

void WaitNotice::step(Time now, bool in_touch) {
  if (in_touch) {
    tell_at_ = kNever;
    if (std::exchange(told_, false)) logger_.say("in touch with the job");
    return;
  }
  tell_at_ = std::min(tell_at_, now + kQuietWait);
  if (now >= tell_at_ && !std::exchange(told_, true)) logger_.say(describe_wait(status_()));
}

}  // namespace pset
