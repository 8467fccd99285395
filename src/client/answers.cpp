#include "client/answers.hpp"

#include <algorithm>

#include "client/error_text.hpp"

namespace pset {
namespace {

using MaybeAnswer = std::optional<Answer>;
using State = Attachment::State;

// How long a call waits for a sign of a majority. The rest of the promised two seconds is for the
// caller to be given a core.
constexpr Duration kMajorityPatience = std::chrono::milliseconds(1500);

// How long a call outlasts a silent daemon. One that a live daemon answers promptly gives up within
// two seconds. One that waits for other processes sits out a restart, but not for ever.
constexpr Duration kPromptPatience = std::chrono::milliseconds(1900);
constexpr Duration kRestartPatience = std::chrono::seconds(10);

// An attach that commits after all counts as a crash, so its caller has nothing to find out.
bool can_be_in_doubt(const OpenCall& open) {
  return open.submission && !std::holds_alternative<JoinCall>(open.call);
}

// An earlier call's commit has taken effect, and later entries than `index` may have lowered the
// value before this repeat began.
bool may_be_undercut(const Session& session, const OpenCall& open, Index index) {
  const bool complete = session.closed && session.closed->status == PSET_ENDED;
  return open.ask != 0 && open.submission->has_succeeded() && !complete &&
         !session.queries.confirmed(open.ask, index);
}

// The answer to each kind of call, before deadlines and uncollected meetings are considered.
struct Outlook {
  const Session& session;
  const OpenCall& open;
  const Attachment& attachment = *open.attachment;
  const Replica& replica = session.replica;

  MaybeAnswer operator()(const JoinCall& /*call*/) const {
    if (open.submission) return by_submission();
    if (session.closed || attachment.state != State::kObserving) return std::nullopt;
    return Answer{};
  }
  MaybeAnswer operator()(const LeaveCall& /*call*/) const { return by_submission(); }
  // Every rank may end the job, and a failure of one that comes second would be the job's.
  MaybeAnswer operator()(const EndCall& call) const {
    const MaybeAnswer& closed = session.closed;
    const bool is_so = closed && closed->status == PSET_ENDED && closed->value == call.end.status;
    return is_so ? Answer{} : by_submission();
  }
  MaybeAnswer operator()(const OfferCall& /*call*/) const { return open.immediate; }
  MaybeAnswer operator()(const SurrenderCall& /*call*/) const { return by_submission(); }

  MaybeAnswer operator()(const CommitCall& /*call*/) const {
    if (!may_be_undercut(session, open, replica.index())) return by_submission();
    if (!session.queries.refused(open.ask)) return std::nullopt;
    return unknown_fate("no majority of the daemons is in reach");
  }

  MaybeAnswer operator()(const PublishCall& /*call*/) const {
    MaybeAnswer verdict = by_submission();
    if (verdict && verdict->status == PSET_OK) verdict->view = replica.current();
    return verdict;
  }

  MaybeAnswer operator()(const LatestCall& /*call*/) const {
    if (session.queries.confirmed(open.ask, replica.index())) {
      return session.owes(attachment) ? MaybeAnswer() : Answer{.view = replica.current()};
    }
    if (!session.queries.refused(open.ask)) return std::nullopt;
    return refusal(PSET_NO_QUORUM, "no majority of the daemons is in reach");
  }

  MaybeAnswer operator()(const LookupCall& call) const {
    const auto& [name, version] = call.set;
    if (const Version given = attachment.marks.newest(name); !call.history && given > version) {
      return refusal(PSET_SUPERSEDED, "{0}@{1} is superseded: this process has been given {0}@{2}",
                     name, version.value, given.value);
    }
    if (open.recall != 0) {
      const auto& recalled = session.queries.recalled(open.recall);
      if (!recalled) return std::nullopt;
      if (!*recalled) return Answer{recalled->error().status, recalled->error().message};
      return Answer{.set = **recalled, .history = call.history};
    }
    if (SetPointer set = replica.find(name, version)) {
      return Answer{.set = std::move(set), .history = call.history};
    }
    const Version last = replica.view().last_version(name);
    if (session.behind() || session.owes(attachment) || version <= last) return std::nullopt;
    if (last == Version()) return unknown_name(name);
    return refusal(PSET_NOT_YET, "{0}@{1} is not known here yet: the newest is {0}@{2}", name,
                   version.value, last.value);
  }

  MaybeAnswer operator()(const WaitCall& call) const {
    if (session.closed && !call.in_full) return std::nullopt;
    if (attachment.state != State::kObserving) {
      if (MaybeAnswer excluded = exclusion(attachment)) return excluded;
    }
    ViewPointer view = replica.first_from(attachment.marks.next());
    if (!view) return std::nullopt;
    const uint64_t skipped = view->epoch().value - attachment.marks.expected().value;
    return Answer{.view = std::move(view), .skipped = skipped};
  }

  MaybeAnswer operator()(const MeetCall& call) const {
    const auto& [name, version] = call.set;
    const Visit* visit = attachment.attendance.find(name);
    if (visit && visit->view && visit->set == call.set) return met(*visit);
    if (session.closed) return unseen(visit && visit->set == call.set ? visit : nullptr);
    if (MaybeAnswer excluded = exclusion(attachment, open.caller)) return excluded;
    const SetPointer set = replica.find(name, version);
    if (!set) {
      if (attachment.attendance.has_forfeited(call.set)) {
        return refusal(PSET_EVICTED,
                       "a meeting on {}@{} held, but the process rejoined without collecting it",
                       name, version.value);
      }
      if (replica.view().last_version(name) < version) return std::nullopt;
      return refusal(PSET_SUPERSEDED, "{}@{} was superseded before all of its members came", name,
                     version.value);
    }
    if (visit) return visit->view ? MaybeAnswer(uncollected(PSET_CONFLICT, *visit)) : std::nullopt;
    if (attachment.attendance.has_missed(call.set)) {
      return refusal(PSET_CONFLICT, "a meeting on {}@{} was given back too late; rebuild", name,
                     version.value);
    }
    if (set->members.rank_of(attachment.id)) return std::nullopt;
    return refusal(PSET_BAD_ARGUMENT, "process {} is not a member of {}@{}", attachment.id.value,
                   name, version.value);
  }

  MaybeAnswer operator()(const RebuildCall& call) const {
    const Visit* visit = attachment.attendance.find(call.name);
    if (visit && visit->view && visit->set.version > call.newer_than) return met(*visit);
    // Loops repeat a rebuild until it says why there can be no further meeting.
    if (session.closed) return unseen(visit && !visit->doubt_told ? visit : nullptr);
    if (MaybeAnswer excluded = exclusion(attachment, open.caller)) return excluded;
    const bool certain = open.ask != 0 && session.queries.confirmed(open.ask, replica.index());
    if (certain && !replica.view().find(call.name)) return unknown_name(call.name);
    return std::nullopt;
  }

  [[nodiscard]] MaybeAnswer at_hand() const {
    return session.torn ? std::nullopt : std::visit(*this, open.call);
  }

  // What is left to say once the attachment has been detached.
  [[nodiscard]] MaybeAnswer after_detachment() const {
    if (!can_be_in_doubt(open)) return exclusion(attachment);
    if (open.submission->outcome) {
      if (MaybeAnswer verdict = at_hand()) return verdict;
    }
    return open.submission->exposures > 0
               ? refusal(PSET_UNKNOWN, "the process was detached; its request may yet take effect")
               : exclusion(attachment);
  }

 private:
  [[nodiscard]] MaybeAnswer unseen(const Visit* visit) const {
    if (!visit || !visit->in_doubt) return std::nullopt;
    return refusal(PSET_UNKNOWN, "{}; meeting {} of {}@{} may have held before that",
                   session.closed->message, visit->meeting, visit->set.name,
                   visit->set.version.value);
  }

  [[nodiscard]] MaybeAnswer by_submission() const {
    const Submission& submission = *open.submission;
    if (needs_own_request(session, open)) return std::nullopt;
    if (submission.outcome) {
      if (*submission.outcome) return Answer{};
      // The end itself, which has the job's status, has come first or is on its way.
      if (submission.outcome->error().status == PSET_ENDED) return session.closed;
      return Answer{submission.outcome->error().status, submission.outcome->error().message};
    }
    if (!submission.refused) return std::nullopt;
    const std::string why = submission.busy ? "too many other changes are waiting"
                                            : "no majority of the daemons is in reach";
    if (submission.exposures > 0) return unknown_fate(why);
    return refusal(PSET_NO_QUORUM, "{}; nothing was sent", why);
  }

  [[nodiscard]] static Answer met(const Visit& visit) {
    return {.view = visit.view,
            .set = visit.view->find(visit.set.name),
            .value = visit.value,
            .meeting = visit.meeting,
            .past = visit.past};
  }

  [[nodiscard]] static Answer unknown_name(const std::string& name) {
    return refusal(PSET_NOT_FOUND, "there is no set named {}", name);
  }
};

// An attachment is given nothing later than a meeting's view until it has collected that meeting.
MaybeAnswer withhold(const OpenCall& open, Answer answer, Time now) {
  if (answer.history || (!answer.view && !answer.set)) return answer;
  const Attachment& attachment = *open.attachment;
  const Visit* visit =
      attachment.attendance.met_before(answer.view ? answer.view->epoch() : answer.set->epoch);
  if (!visit) return answer;
  const bool awaited = attachment.attendance.is_called(visit->set.name);
  if (awaited && now < open.deadline) return std::nullopt;
  const pset_status status = awaited ? PSET_TIMED_OUT : PSET_CONFLICT;
  return uncollected(open.submission ? PSET_UNKNOWN : status, *visit);
}

// The call needs a majority, and none has answered since it began.
bool lacks_majority(const Session& session, const OpenCall& open) {
  if (open.submission) {
    return open.submission->outcome ? may_be_undercut(session, open, session.announced)
                                    : !open.submission->underway;
  }
  const bool owed = session.owes(*open.attachment);
  if (const auto* lookup = std::get_if<LookupCall>(&open.call)) {
    return owed && lookup->set.version > session.replica.view().last_version(lookup->set.name);
  }
  return std::holds_alternative<LatestCall>(open.call) &&
         (owed || !session.queries.confirmed(open.ask, session.announced));
}

// No request takes effect after the entry that puts its author out.
bool has_seen_authors_end(const OpenCall& open) {
  const Attachment& attachment = *open.attachment;
  const bool out = attachment.state == State::kEvicted || attachment.state == State::kLeft;
  return open.submission->author != attachment.id || (out && !attachment.dismissed);
}

// The session has closed, and the log has shown no outcome. Some reasons for that say that what the
// call asked for is so, one way or another.
bool is_left_in_doubt(const Session& session, const OpenCall& open) {
  if (!can_be_in_doubt(open) || open.submission->exposures == 0) return false;
  const pset_status reason = session.closed->status;
  if (open.submission->has_succeeded()) return true;
  if (has_seen_authors_end(open)) return false;
  if (std::holds_alternative<EndCall>(open.call)) return reason != PSET_ENDED;
  if (std::holds_alternative<LeaveCall>(open.call))
    return reason != PSET_ENDED && reason != PSET_EVICTED;
  return reason != PSET_ENDED || session.behind();
}

MaybeAnswer judge_last_request(const Session& session, const OpenCall& open, Time now) {
  if (open.immediate) return open.immediate;
  if (open.attachment->state == State::kClosed) return Outlook{session, open}.after_detachment();
  if (MaybeAnswer verdict = Outlook{session, open}.at_hand()) {
    return withhold(open, std::move(*verdict), now);
  }
  if (session.closed) {
    if (!is_left_in_doubt(session, open)) return session.closed;
    return refusal(PSET_UNKNOWN,
                   "{}; this process can no longer learn whether its request took effect",
                   session.closed->message);
  }
  if (now < give_up_time(session, open)) return std::nullopt;
  return excuse(session, open, now);
}

}  // namespace

// A commit that has once taken effect gets no refusal, which would mean that nothing has changed.
std::optional<Answer> judge(const Session& session, const OpenCall& open, Time now) {
  MaybeAnswer answer = judge_last_request(session, open, now);
  if (!answer || !open.earlier || answer->status == PSET_OK) return answer;
  const std::string lowered = "a meeting has lowered the value since the first try took effect";
  if (open.immediate || open.submission->has_failed() || answer->status == PSET_ENDED)
    return refusal(PSET_UNDERCUT, "{}, and {}", lowered, answer->message);
  return unknown_fate(lowered);
}

bool needs_own_request(const Session& session, const OpenCall& open) {
  if (!open.submission || !open.submission->outcome) return false;
  const Submission& submission = *open.submission;
  if (open.is_retried() && submission.has_failed()) return submission.author != open.caller;
  if (const auto* commit = std::get_if<CommitCall>(&open.call))
    return open.ask != 0 && session.replica.is_undercut(commit->keep);
  return std::holds_alternative<LeaveCall>(open.call) &&
         std::holds_alternative<Attach>(submission.request.action);
}

Time give_up_time(const Session& session, const OpenCall& open) {
  if (std::holds_alternative<JoinCall>(open.call)) return open.deadline;
  // The daemon refuses sooner, but its count starts anew when it restarts, and late if it stalls.
  if (lacks_majority(session, open)) {
    return std::min(open.deadline, open.started + kMajorityPatience);
  }
  const Time silent_since = std::max(open.started, session.heard);
  if (!open.is_patient()) {
    return std::min(open.deadline, silent_since + kPromptPatience);
  }
  if (session.forsaken_at >= open.started + kRestartPatience)
    return std::min(open.deadline, session.forsaken_at);
  if (session.stage != Session::Stage::kDisconnected) return open.deadline;
  return std::min(open.deadline, silent_since + kRestartPatience);
}

std::optional<Answer> exclusion(const Attachment& attachment, ProcessId as) {
  if (attachment.state != State::kIn || attachment.id == as) return exclusion(attachment);
  return refusal(PSET_EVICTED, "that was for process {}, which has since rejoined as process {}",
                 as.value, attachment.id.value);
}

std::optional<Answer> exclusion(const Attachment& attachment) {
  switch (attachment.state) {
    case State::kIn:
      return std::nullopt;
    case State::kOutside:
      return refusal(PSET_BAD_ARGUMENT, "the process has not attached yet");
    case State::kObserving:
      return refusal(PSET_BAD_ARGUMENT, "an observer is in no set");
    case State::kLeft:
      return refusal(PSET_EVICTED, "process {} has left the job", attachment.id.value);
    case State::kEvicted:
      return refusal(PSET_EVICTED, "process {} was evicted: {}", attachment.id.value,
                     explain(attachment.cause));
    case State::kClosed:
      break;
  }
  return refusal(PSET_BAD_ARGUMENT, "the process was detached");
}

}  // namespace pset
