// The life of a call: its start, its further steps, and the moment at which its answer is given.
#include <algorithm>

#include "base/overloaded.hpp"
#include "client/answers.hpp"
#include "client/client.hpp"

namespace pset {
namespace {

using State = Attachment::State;

// The submission of a call that may be a retry.
const SubmissionPointer& resume(SubmissionPointer& slot, Submission::Action action) {
  if (!slot || !slot->is_in_doubt()) slot = std::make_shared<Submission>(std::move(action));
  return slot;
}

// A rejoin with a timeout of 0 is over before it is sent, so one such call's request stays wanted.
bool outlives_its_call(const OpenCall& open) {
  const State state = open.attachment->state;
  return std::holds_alternative<JoinCall>(open.call) && open.deadline <= open.started &&
         (state == State::kEvicted || state == State::kLeft) && open.submission->callers == 1;
}

bool is_casual(const OpenCall& open) {
  const bool polls = std::holds_alternative<WaitCall>(open.call) && open.deadline <= open.started;
  const bool prompt = std::holds_alternative<LatestCall>(open.call) ||
                      std::holds_alternative<LookupCall>(open.call) ||
                      std::holds_alternative<PublishCall>(open.call);
  return (polls || prompt) && open.attachment->relies_on_checks();
}

// Whether the later call would make no arrival that the earlier one does not.
bool repeats(const OpenCall& later, const OpenCall& earlier) {
  const auto aim = [](const Call& call) {
    const auto* meet = std::get_if<MeetCall>(&call);
    return std::pair(call.index(),
                     meet ? meet->set.version : std::get<RebuildCall>(call).newer_than);
  };
  return earlier.meets(*later.attachment, *later.meeting_name) &&
         aim(later.call) == aim(earlier.call);
}

// A program that knows of a rank under its new id means the next rejoin to give that up.
void note_rank_in(const Set& set, Attachment& attachment) {
  if (attachment.unaware && set.members.rank_of(attachment.id)) attachment.unaware = false;
}

}  // namespace

CallId Client::start(Time now, AttachmentPointer attachment, Call call, Time deadline) {
  last_call_ = last_call_.next();
  OpenCall& open = calls_[last_call_] = {std::move(attachment), std::move(call), now, deadline};
  open.caller = open.attachment->id;
  open.casual = is_casual(open);
  const State state = open.attachment->state;
  if (state == State::kClosed ||
      (state == State::kOutside && !std::holds_alternative<JoinCall>(open.call))) {
    open.immediate = exclusion(*open.attachment);
  } else {
    if (moved_) make_owed_arrivals(now);
    begin(open);
    advance(now, open);
  }
  return last_call_;
}

void Client::begin(OpenCall& open) {
  Attachment& attachment = *open.attachment;
  std::visit(
      Overloaded{
          [&](const JoinCall&) { begin_join(open); },
          [&](const LeaveCall&) { begin_leave(open); },
          [&](const EndCall& call) { retry(open, call.end); },
          [&](const PublishCall& call) { pursue(open, call.submission); },
          [&](const CommitCall& call) { retry(open, call.keep); },
          [&](const SurrenderCall& call) {
            pursue(open, std::make_shared<Submission>(call.surrender));
          },
          [&](const LatestCall&) { open.ask = session_.queries.ask_latest(); },
          [&](const MeetCall& call) { begin_meeting(open, call.set.name); },
          [&](const RebuildCall& call) {
            call.prefix ? interest_.widen(&open) : begin_meeting(open, call.name);
          },
          [&](const OfferCall& call) { open.immediate = begin_offer(attachment, call.name); },
          [&](const LookupCall& call) { interest_.add(call.set.name); },
          [](const WaitCall&) {},
      },
      open.call);
  const bool acts =
      open.meeting_name || (open.submission && open.submission->author == attachment.id);
  if (acts && attachment.has_rejoined_untold()) attachment.joining = nullptr;
}

void Client::begin_leave(OpenCall& open) {
  Attachment& attachment = *open.attachment;
  if (attachment.joining && attachment.joining->is_in_doubt()) {
    // That rejoin could bring the process back, so it is seen through first: see follow_up().
    open.submission = attachment.joining;
    submissions_.pursue(open.submission);
  } else if (attachment.state == State::kObserving || attachment.state == State::kLeft) {
    open.immediate = Answer{};
  } else {
    pursue(open, resume(attachment.leaving, Leave{attachment.unaware}));
  }
}

void Client::begin_join(OpenCall& open) {
  Attachment& attachment = *open.attachment;
  // It may have begun to attach through another client, whose job had ended.
  for (const std::string& name : attachment.followed) interest_.add(name);
  if (attachment.followed.empty()) interest_.widen(&attachment);
  const AttachOptions& options = attachment.options;
  if (options.role != PSET_ROLE_OBSERVER) {
    // A rejoin that took effect after its call gave up is still to be collected. A poll can mean
    // nothing else, since it can't take a process out of the job.
    const bool collectable =
        attachment.has_rejoined_untold() && (attachment.unaware || open.deadline <= open.started);
    const bool spare = options.role == PSET_ROLE_SPARE || attachment.state != State::kOutside;
    if (!collectable) {
      resume(attachment.joining, Attach{options.label, options.contact, spare, attachment.id,
                                        BootId(), options.family});
    }
    open.submission = attachment.joining;
    submissions_.pursue(open.submission);
    if (!collectable) joining_[open.submission->request.id] = open.attachment;
  } else if (attachment.state != State::kOutside) {
    open.immediate = refusal(PSET_BAD_ARGUMENT, "an observer can't rejoin: it was never a member");
  } else if (session_.stage != Session::Stage::kWelcomed ||
             std::get<JoinCall>(open.call).daemon_has_gone) {
    early_observers_.push_back(open.attachment);
  } else {
    attachment.state = State::kObserving;
    attachment.marks.begin_at(session_.replica.view().epoch());
  }
}

void Client::begin_meeting(OpenCall& open, const std::string& name) {
  interest_.add(name);
  open.immediate = check_against_offer(open, name);
  if (open.immediate) return;
  Attendance& attendance = open.attachment->attendance;
  if (attendance.begin_call(name)) {
    open.meeting_name = &name;
    open.attachment->chosen.erase(name);
    if (auto* rebuild = std::get_if<RebuildCall>(&open.call)) {
      if (rebuild->prefix) open.attachment->chosen.insert(name);
      const Version alone = attendance.left_alone(name, open.caller, session_.replica.view());
      rebuild->newer_than = std::max(rebuild->newer_than, alone);
    }
  } else {
    open.immediate =
        refusal(PSET_BAD_ARGUMENT, "another call of this process is meeting on {}", name);
  }
}

void Client::pursue(OpenCall& open, const SubmissionPointer& submission) {
  const Attachment& attachment = *open.attachment;
  if (!submission->author) submission->author = attachment.id;
  // One who is out can still learn the fate of what it sent while it was in.
  if (attachment.state != State::kObserving && !submission->may_take_effect()) {
    open.immediate = exclusion(attachment, *submission->author);
    if (open.immediate) return;
  }
  // An earlier attempt's value may have been undercut in entries that this node has yet to get.
  if (std::holds_alternative<CommitCall>(open.call) && submission->may_take_effect())
    open.ask = session_.queries.ask_latest();
  open.submission = submission;
  submissions_.pursue(submission,
                      open.deadline == kNever ? Duration() : open.deadline - open.started);
  if (std::holds_alternative<EndCall>(open.call))
    submission->request.seen = attachment.marks.seen(session_.replica.view());
}

void Client::retry(OpenCall& open, const Submission::Action& action) {
  Retries& retries = open.attachment->retries;
  const SubmissionPointer submission = retries.take_up(action, open.attachment->id);
  pursue(open, submission);
  if (open.immediate) retries.put_down(submission, false, session_.replica.view());
}

void Client::follow_up(Time now, OpenCall& open) {
  // This comes before every look for an answer, since one entry can name the set and end the call.
  if (auto* any = std::get_if<RebuildCall>(&open.call); any && any->prefix && !open.immediate)
    choose_set(open, *any);
  if (open.attachment->state == State::kClosed || !needs_own_request(session_, open)) return;
  const SubmissionPointer settled = open.submission;
  const bool undercut = std::holds_alternative<CommitCall>(open.call) && settled->has_succeeded();
  let_go(open, !undercut);
  open.submission = nullptr;
  open.ask = 0;
  open.started = std::min(now, open.deadline);
  open.caller = open.attachment->id;
  if (undercut) {
    const Submission::Action& action = settled->request.action;
    open.earlier = open.attachment->retries.take_up(action, open.caller);
    SubmissionPointer& again = open.earlier->again;
    if (again && again->is_void_for(open.caller)) again = nullptr;
    pursue(open, resume(again, action));
  } else {
    begin(open);
  }
  stirred_ = true;
}

void Client::advance(Time now, OpenCall& open) {
  follow_up(now, open);
  if (open.immediate) return;
  if (session_.forewarning.alarm() && needs_foretold(open)) hurry();
  if (const auto* lookup = std::get_if<LookupCall>(&open.call)) {
    return advance_lookup(open, lookup->set);
  }
  const Attachment& attachment = *open.attachment;
  if (!open.meeting_name || attachment.state != State::kIn || attachment.id != open.caller) return;
  open.deferred = session_.behind();
  if (open.deferred) {
    deferred_ = true;
    return;
  }
  if (const auto* rebuild = std::get_if<RebuildCall>(&open.call)) {
    advance_rebuild(now, open, *rebuild);
  } else if (const auto* meet = std::get_if<MeetCall>(&open.call)) {
    const SetPointer set = session_.replica.find(meet->set.name, meet->set.version);
    if (set && !session_.forewarning.dooms(set->id))
      arrive(now, *open.attachment, *set, meet->value);
  }
}

void Client::advance_lookup(OpenCall& open, const SetName& set) {
  const Replica& replica = session_.replica;
  if (open.recall != 0 || replica.view().last_version(set.name) < set.version) return;
  if (!std::get<LookupCall>(open.call).history &&
      open.attachment->marks.newest(set.name) > set.version) {
    return;
  }
  if (!replica.find(set.name, set.version)) open.recall = session_.queries.recall(set);
}

void Client::advance_rebuild(Time now, OpenCall& open, const RebuildCall& call) {
  Attendance& attendance = open.attachment->attendance;
  const Visit* visit = attendance.find(call.name);
  if (visit && visit->view && visit->set.version <= call.newer_than) {
    attendance.drop(call.name);
    stirred_ = true;
  }
  const View& view = session_.replica.view();
  const SetPointer set = view.find(call.name);
  if (!set) {
    // A layout's set is yet to come. Of any other name, only a 'latest' can say that it is unknown.
    const bool promised = view.last_version(call.name) == Version() &&
                          std::ranges::count(session_.layout_names, call.name) != 0;
    if (!promised && (open.ask == 0 || session_.queries.refused(open.ask))) {
      open.ask = session_.queries.ask_latest();
    }
    return;
  }
  if (session_.forewarning.dooms(set->id)) return arrive_early(now, *open.attachment, *set, call);
  if (set->id.version < call.newer_than) {
    // That meeting can't complete. It shows the job that a member waits for the vacant rank.
    if (set->members.vacancies() != 0) arrive(now, *open.attachment, *set, call.value);
    return;
  }
  const bool astray =
      attendance.has_spent_offer(call.name) && set->members.rank_of(open.attachment->id);
  if (set->id.version > call.newer_than && !astray) {
    arrive(now, *open.attachment, *set, call.value);
  } else {
    renew(set->id);
  }
}

void Client::renew(const SetName& set) {
  if (session_.stage == Session::Stage::kWelcomed && renewals_.insert(set).second) send(Renew{set});
}

void Client::arrive(Time now, Attachment& attachment, const Set& set, int64_t value) {
  if (attachment.attendance.has_missed(set.id)) return;
  if (attachment.attendance.find(set.id.name) || !set.members.rank_of(attachment.id)) return;
  // Every meeting on this version needed this attachment, so the view's count is also its own.
  const uint64_t meeting = session_.replica.view().meetings(set.id.name) + 1;
  const bool informed =
      attachment.marks.newest(set.id.name) >= set.id.version && attachment.sought >= set.epoch;
  visit(now, attachment, {.set = set.id, .meeting = meeting, .value = value, .informed = informed});
}

void Client::visit(Time now, Attachment& attachment, Visit visit) {
  visit.order = attachment.order;
  if (session_.stage == Session::Stage::kWelcomed) {
    gatherings_.add(now, visit.arrival(), attachment.id);
  }
  attachment.attendance.arrive(std::move(visit));
}

std::optional<Answer> Client::poll(Time now, CallId id) {
  OpenCall& open = calls_.at(id);
  follow_up(now, open);
  std::optional<Answer> answer = judge(session_, open, now);
  if (!answer) return answer;
  Attachment& attachment = *open.attachment;
  if (answer->status == PSET_OK && open.submission && open.submission == attachment.joining) {
    attachment.joining = nullptr;
    attachment.unaware = false;
  }
  if (answer->status == PSET_UNKNOWN && open.meeting_name) {
    attachment.attendance.tell_doubt(*open.meeting_name);
  }
  give(attachment, *answer);
  if (!open.casual && (answer->view || answer->set))
    attachment.note_sought(answer->view ? answer->view->epoch() : answer->set->epoch);
  end_call(id, answer->status);
  return answer;
}

void Client::give(Attachment& attachment, const Answer& answer) {
  if (answer.meeting != 0) {
    const std::string& name = answer.set->id.name;
    attachment.attendance.drop(name);
    std::erase_if(owed_arrivals_,
                  [&](const auto& owed) { return owed.second.meets(attachment, name); });
    stirred_ = stirred_ || answer.view != session_.replica.current();
  }
  if (answer.view) {
    attachment.attendance.drop_before(answer.view->epoch());
    attachment.marks.give(answer.view);
    if (attachment.unaware)
      answer.view->for_each([&](const SetPointer& set) { note_rank_in(*set, attachment); });
  } else if (answer.set && !answer.history) {
    attachment.attendance.drop_before(answer.set->epoch);
    attachment.marks.give(*answer.set);
    note_rank_in(*answer.set, attachment);
  }
}

void Client::take_back(Attachment& attachment, Visit met) {
  const SetPointer set = met.view->find(met.set.name);
  if (!set || !set->members.rank_of(attachment.id)) return;
  const bool has_met_again = session_.replica.find(met.set.name, met.set.version) &&
                             session_.replica.view().meetings(met.set.name) != met.meeting;
  if (!has_met_again) attachment.attendance.take_back(std::move(met), attachment.marks.floor());
  stirred_ = true;
}

void Client::cancel(CallId id) { end_call(id, PSET_TIMED_OUT); }

void Client::let_go(OpenCall& open, bool told_outcome) {
  if (!outlives_its_call(open)) {
    submissions_.abandon(*open.submission);
    if (!open.submission->is_in_doubt()) joining_.erase(open.submission->request.id);
  }
  if (open.is_retried()) {
    open.attachment->retries.put_down(open.submission, told_outcome, session_.replica.view());
  }
}

void Client::end_call(CallId id, pset_status status) {
  auto extracted = calls_.extract(id);
  OpenCall& open = extracted.mapped();
  const bool gave_up =
      status == PSET_TIMED_OUT || status == PSET_UNREACHABLE || status == PSET_UNKNOWN;
  if (open.recall != 0) session_.queries.forget(open.recall);
  if (open.submission) let_go(open, open.submission->outcome && !gave_up);
  if (open.earlier)
    open.attachment->retries.put_down(open.earlier, !gave_up, session_.replica.view());
  if (auto* any = std::get_if<RebuildCall>(&open.call); any && any->prefix) {
    any->prefix.reset();  // An arrival that it owes is owed to the set that it has found.
    interest_.narrow(&open);
  }
  if (!open.meeting_name) return;
  Attendance& attendance = open.attachment->attendance;
  stirred_ = stirred_ || attendance.met_before(session_.replica.view().epoch());
  attendance.end_call(*open.meeting_name);
  open.attachment->away = {};
  if (attendance.has_unattended_arrival()) absentees_.expect();
  const auto is_repeated = [&](const auto& owed) { return repeats(open, owed.second); };
  if (gave_up && owes_arrival(open) && std::ranges::none_of(owed_arrivals_, is_repeated))
    owed_arrivals_.insert(std::move(extracted));
}

bool Client::owes_arrival(const OpenCall& open) const {
  const Attachment& attachment = *open.attachment;
  if (attachment.state != State::kIn || attachment.id != open.caller) return false;
  const auto* meet = std::get_if<MeetCall>(&open.call);
  if (!meet) return open.deferred;
  const auto& [name, version] = meet->set;
  if (session_.replica.view().last_version(name) < version) return true;
  return session_.replica.find(name, version) && !attachment.attendance.find(name) &&
         (open.deferred || session_.forewarning.dooms(meet->set));
}

void Client::make_owed_arrivals(Time now) {
  for (auto& [id, owed] : owed_arrivals_) advance(now, owed);
  const auto is_settled = [&](const auto& owed) { return !owes_arrival(owed.second); };
  if (std::erase_if(owed_arrivals_, is_settled) != 0) absentees_.expect();
}

SetPointer Client::look_up_current(Attachment& attachment, std::string_view name, Version version) {
  if (attachment.state == State::kOutside) return nullptr;
  SetPointer set = session_.replica.find(name, version);
  if (!set || attachment.attendance.met_before(set->epoch)) return nullptr;
  interest_.add(name);
  attachment.marks.give(*set);
  note_rank_in(*set, attachment);
  if (!attachment.relies_on_checks()) attachment.note_sought(set->epoch);
  return set;
}

bool Client::is_ready(Time now, CallId id) const {
  return judge(session_, calls_.at(id), now).has_value();
}

Time Client::give_up_time(CallId id) const { return pset::give_up_time(session_, calls_.at(id)); }

Time Client::next_give_up_time(Time after) const {
  Time earliest = kNever;
  for (const auto& [id, open] : calls_) {
    for (const Time time : {pset::give_up_time(session_, open), open.deadline}) {
      if (time > after) earliest = std::min(earliest, time);
    }
  }
  return earliest;
}

}  // namespace pset
