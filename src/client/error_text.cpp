#include "client/error_text.hpp"

#include <algorithm>

namespace pset {
namespace {

constexpr size_t kListedRuns = 32;
// A daemon that has shown life this recently is only late, and not gone.
constexpr Duration kRecently = std::chrono::seconds(1);

std::string list_ranks(Runs ranks, uint64_t total) {
  ranks.resize(std::min(ranks.size(), kListedRuns));
  const uint64_t unlisted = total - std::min(total, length(ranks));
  return format_ranges(ranks) + (unlisted > 0 ? fmt::format(" and {} more", unlisted) : "");
}

Runs vacant_ranks(const Members& members) {
  Runs vacant;
  uint32_t rank = 0;
  for (const uint32_t member : expand(members.runs())) {
    if (member == PSET_VACANT) append(vacant, rank);
    ++rank;
  }
  return vacant;
}

std::string describe_open_meeting(const Session& session, const Set& set, const Visit& visit) {
  std::string text =
      fmt::format("meeting {} of {}@{} is open", visit.meeting, set.id.name, set.id.version.value);
  const auto stuck = std::ranges::find_if(session.stuck, [&](const StuckMeeting& meeting) {
    return meeting.set == visit.set && meeting.meeting == visit.meeting;
  });
  if (stuck != session.stuck.end()) {
    text += "; missing ranks: " + list_ranks(stuck->missing_ranks, stuck->missing_count);
  } else {
    text += "; the coordinator has not said yet which ranks are missing";
  }
  if (const uint32_t vacancies = set.members.vacancies(); vacancies > 0) {
    text += "; vacant ranks: " + list_ranks(vacant_ranks(set.members), vacancies);
  }
  return text;
}

std::string describe_meeting(const Session& session, const OpenCall& open) {
  const std::string& name = *open.meeting_name;
  const SetPointer set = session.replica.view().find(name);
  if (!set) return fmt::format("{} has no version yet", name);
  const Visit* visit = open.attachment->attendance.find(name);
  if (visit && visit->foretold == Index()) return describe_open_meeting(session, *set, *visit);
  if (open.deferred) return "the process is catching up on the log, and arrives once it has";
  if (visit || set->members.rank_of(open.attachment->id)) {
    return fmt::format("no version above {}@{} has come", name, set->id.version.value);
  }
  return fmt::format("process {} is not a member of {}@{}", open.attachment->id.value, name,
                     set->id.version.value);
}

Answer describe_delay(const Session& session, const OpenCall& open, Time now) {
  if (session.stage == Session::Stage::kDisconnected) return {PSET_UNREACHABLE, session.trouble};
  const pset_status status = now < open.deadline ? PSET_UNREACHABLE : PSET_TIMED_OUT;
  if (status == PSET_UNREACHABLE && open.is_patient()) {
    return {status,
            "the job's other daemons went while this node was out of touch, so it may have ended"};
  }
  if (session.stage == Session::Stage::kGreeting) {
    return {status, session.job == JobId() ? "the daemon has no job yet; has `pset init` been run?"
                                           : "the daemon has restarted and is still catching up"};
  }
  if (status == PSET_UNREACHABLE) {
    if (now > session.heard + kRecently) return {status, "the daemon does not answer"};
    return {PSET_NO_QUORUM, "no majority of the daemons answered in time"};
  }
  if (open.meeting_name) return {status, describe_meeting(session, open)};
  if (std::holds_alternative<WaitCall>(open.call)) return {status, "no new view came in time"};
  if (std::holds_alternative<RebuildCall>(open.call))
    return {status, "no set took the process in time"};
  return {status, "no answer came in time"};
}

}  // namespace

Answer excuse(const Session& session, const OpenCall& open, Time now) {
  Answer answer = describe_delay(session, open, now);
  const bool in_doubt = open.submission && open.submission->exposures > 0 &&
                        !std::holds_alternative<JoinCall>(open.call);
  return in_doubt ? unknown_fate(answer.message) : answer;
}

Answer unknown_fate(std::string_view reason) {
  return refusal(PSET_UNKNOWN, "{}; the request may yet take effect: repeat it to learn its fate",
                 reason);
}

Answer uncollected(pset_status status, const Visit& visit) {
  return refusal(status, "meeting {} of {}@{} has held; collect it before taking anything newer",
                 visit.meeting, visit.set.name, visit.set.version.value);
}

std::string_view explain(Cause cause) {
  switch (cause) {
    case Cause::kCrashed:
    case Cause::kMissing:
      return "its daemon lost sight of it";
    case Cause::kFrozen:
      return "its heartbeat stopped";
    case Cause::kNodeSilent:
      return "its node went silent";
    case Cause::kNodeRetired:
      return "its node was retired";
    case Cause::kDrained:
      return "its node was drained";
    case Cause::kNodeDead:
      return "its node was declared dead";
    case Cause::kNodeRebooted:
      return "its node came back under another boot id";
    case Cause::kMissedMeeting:
      return "it did not come to a meeting within the layout's limit";
    case Cause::kNeighbour:
      return "another rank of its node failed";
    default:
      return "the job went on without it";
  }
}

}  // namespace pset
