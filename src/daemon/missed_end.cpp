#include "daemon/missed_end.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookInterval = 1s;
// After the end, the others stay for this long at least, for a node that has yet to hear.
constexpr Duration kSurelyTold = 10s;
constexpr uint32_t kLooksToGiveUp = 30;

}  // namespace

bool MissedEnd::look(Time now, const Node& node, bool anyone_waits) {
  if (now < next_look_) return false;
  next_look_ = now + kLookInterval;
  const bool in_touch = node.in_touch(now);
  if (in_touch) accounted_until_ = now + kSurelyTold;
  if (in_touch || survey_from_ == kNever) survey_from_ = now + kSurelyTold / 2;
  if (now < survey_from_ || !anyone_waits || !node.self() || node.directory().held()) {
    survey_.reset();
    lonely_looks_ = 0;
    return false;
  }
  if (!survey_) {
    std::vector<Address> voters;
    const Roster& roster = node.roster();
    roster.voters().for_each([&](NodeId seat) { voters.push_back(roster.host(seat).address); });
    survey_ = std::make_unique<PortSurvey>(roster.host(*node.self()).address, std::move(voters));
    if (self_) survey_->greet_as(*self_);
  }
  const bool gone = survey_->finds_no_majority();
  // Those that have gone so soon did not go for the job's end.
  if (gone && now < accounted_until_) accounted_until_ = now + kSurelyTold;
  lonely_looks_ = gone && now >= accounted_until_ ? lonely_looks_ + 1 : 0;
  return lonely_looks_ >= kLooksToGiveUp;
}

}  // namespace pset
