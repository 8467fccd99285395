#include "agreement/founding.hpp"

namespace pset {
namespace {

constexpr Duration kLongestFirstCommit = std::chrono::seconds(30);

// A disk that is only slow holds up no job, so its daemon is named in the first entry too.
Bitmap willing(const Tally& census) {
  Bitmap named;
  for (const Admission& admission : census.incarnations) named.set(admission.node);
  return named;
}

auto progress_of(const Tally& census) {
  return std::pair(census.incarnations.size(), census.yes.count());
}

}  // namespace

Founding::Founding(Log& log, const Patience& patience, Entry first, Time now, Duration wait)
    : log_(log),
      patience_(patience),
      first_(std::move(first)),
      repeat_at_(now),
      give_up_at_(now + wait) {}

// Well before the reservations that it made run out.
void Founding::forget_if_stale(Time now) {
  if (now >= census_at_ + Census::kReservation / 2) census_ = {};
}

Census Founding::census(Time now) const {
  return {first_.genesis->job, now.time_since_epoch(), fate_.has_value()};
}

void Founding::count(Time now, const Census& census, const Tally& tally) {
  if (founded_ || fate_ || census.job != first_.genesis->job) return;
  forget_if_stale(now);
  if (!tally.no.empty()) {
    const Roster& hosts = log_.membership().latest();
    std::string name = "a daemon";
    (tally.no & hosts.voters()).for_each([&](NodeId node) { name = hosts.host(node).name; });
    fate_ = fail(PSET_CONFLICT, "{} already belongs to a job, or is in another `pset init`", name);
  } else if (progress_of(tally) >= progress_of(census_)) {
    census_ = tally;
    census_at_ = Time(census.asked_at);
  }
}

void Founding::cancel() {
  if (!founded_ && !fate_) fate_ = fail(PSET_UNREACHABLE, "its `pset init` has gone");
}

bool Founding::tick(Time now, Questions& questions) {
  if (fate_) {
    if (!founded_ && !std::exchange(withdrawn_, true)) questions.push_back({census(now)});
    return false;
  }
  if (founded_) {
    if (log_.commit() > Index(1)) {
      fate_ = Result<>();
    } else if (now >= give_up_at_) {
      fate_ = fail(PSET_UNKNOWN, "the job was begun, but no majority has recorded it yet");
    }
    return false;
  }

  forget_if_stale(now);
  const Bitmap& hosts = log_.membership().latest().voters();
  impatient_ = now >= give_up_at_;
  const bool awaits_disks = is_majority(willing(census_), hosts);
  if (!log_.empty()) {
    fate_ = fail(PSET_CONFLICT, "these daemons already belong to a job");
  } else if (is_majority(census_.yes, hosts) &&
             (impatient_ || (hosts - willing(census_)).empty())) {
    append_first_entry();
    founded_ = true;
    give_up_at_ = now + kLongestFirstCommit;
  } else if (now >= give_up_at_ + kLongestFirstCommit && awaits_disks) {
    fate_ = fail(PSET_NO_QUORUM, "only {} of {} daemons could write their logs in time",
                 census_.yes.count(), hosts.count());
  } else if (impatient_ && !awaits_disks) {
    fate_ =
        fail(PSET_NO_QUORUM, "only {} of {} daemons answer", census_.yes.count(), hosts.count());
  } else if (now >= repeat_at_) {
    repeat_at_ = now + 2 * patience_.for_reply();
    questions.push_back({census(now)});
  }
  return founded_;
}

void Founding::append_first_entry() {
  const Roster& hosts = log_.membership().latest();
  auto roster = std::make_shared<RosterChange>();
  hosts.voters().for_each([&](NodeId node) { roster->added.push_back({hosts.host(node), {}}); });
  for (const auto& [node, incarnation] : census_.incarnations) {
    if (node.value < roster->added.size()) roster->added[node.value].incarnation = incarnation;
  }
  first_.roster = std::move(roster);
  first_.genesis->began = first_.time;
  log_.append(std::make_shared<const Entry>(std::move(first_)));
}

Time Founding::deadline() const {
  if (fate_) return founded_ || withdrawn_ ? kNever : Time();
  if (founded_) return give_up_at_;
  return impatient_ ? repeat_at_ : std::min(repeat_at_, give_up_at_);
}

}  // namespace pset
