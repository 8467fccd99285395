#include "sim/answer_checker.hpp"

#include "base/overloaded.hpp"
#include "sim/violation.hpp"

namespace pset::sim {

Question AnswerChecker::ask(ProcessId self, const Call& call) {
  const auto* publish = std::get_if<PublishCall>(&call);
  if (publish) failed_.erase(publish->submission->request.id);
  if (const auto* rebuild = std::get_if<RebuildCall>(&call)) {
    waived_.insert({rebuild->name, rebuild->newer_than});
  }
  const auto* commit = std::get_if<CommitCall>(&call);
  const bool overlaps = commit && open_commits_[{commit->keep.set, commit->keep.value}]++ > 0;
  return {.call = call,
          .asker = self,
          .asked = cluster_.timeline().now(),
          .asked_local = cluster_.daemon(machine_).now(),
          .committed = truth_.epoch(),
          .changed = changed_,
          .left_alone = left_alone_,
          .values = commit ? truth_.values(commit->keep.set.name).size() : 0,
          .retry = overlaps || (publish && publish->submission->attempt > 0)};
}

void AnswerChecker::check(ProcessId self, const Question& question, const Answer& answer) {
  const bool ok = answer.status == PSET_OK;
  if (answer.view && answer.view != view_) truth_.check(*answer.view);
  if (answer.set) truth_.check(*answer.set);
  if (answer.meeting != 0) check_met(self, answer);
  std::visit(Overloaded{
                 [&](const LatestCall&) {
                   check_minority(question, answer);
                   require(!ok || answer.view->epoch() >= question.committed,
                           "stale 'latest': process {} lacks epoch {}, committed before it asked",
                           self.value, question.committed.value);
                 },
                 [&](const PublishCall& call) {
                   if (!question.retry) check_minority(question, answer);
                   check_publish(*call.submission, answer);
                 },
                 [&](const LookupCall& call) { check_lookup(call.set, answer); },
                 [&](const WaitCall&) {
                   require(!ok || !view_ ||
                               answer.view->epoch().value == epoch().value + 1 + answer.skipped,
                           "a wait of process {} hides a gap, or repeats a view", self.value);
                 },
                 [&](const MeetCall& call) {
                   if (answer.status == PSET_SUPERSEDED) check_superseded(self, call.set);
                   require(!ok || answer.set->id == call.set,
                           "a meeting gave another version than was held");
                   if (answer.status == PSET_TIMED_OUT || answer.status == PSET_UNREACHABLE)
                     standing_.try_emplace(call.set, call.value);
                 },
                 [&](const RebuildCall&) {
                   require(!ok || answer.set->id != question.left_alone,
                           "process {} rebuilds alone after it was out of touch", self.value);
                 },
                 [&](const CommitCall& call) { check_commit(call.keep, question, answer.status); },
                 [](const auto&) {},
             },
             question.call);
  check_marks(answer);
  check_successor(question, answer);

  // A publish or a commit that is answered or tried again after a rejoin is still the earlier
  // process's.
  const auto* publish = std::get_if<PublishCall>(&question.call);
  const ProcessId author = publish ? publish->submission->request.author : ProcessId();
  const bool submission = publish || std::holds_alternative<CommitCall>(question.call);
  const bool author_out =
      submission && !truth_.live(author != ProcessId() ? author : question.asker);
  require(answer.status != PSET_EVICTED || !truth_.live(self) || author_out ||
              cluster_.was_retired(machine_),
          "process {} is told that it is out, but it is not", self.value);
  require(answer.status != PSET_ENDED || truth_.ended(), "the job has not ended");
  require(answer.status != PSET_SYSTEM_ERROR, "a call failed: {}", answer.message);
  for (const auto& [request, status] : failed_) check_failed(request, status);
}

Version AnswerChecker::mark(const std::string& name) const {
  const auto found = looked_up_.find(name);
  return std::max(found == looked_up_.end() ? Version() : found->second,
                  view_ ? view_->last_version(name) : Version());
}

// Though a check may go by an alarm, no later call may show that it did.
void AnswerChecker::check_successor(const Question& question, const Answer& answer) const {
  const auto& [name, version] = question.changed;
  if (version == Version() || truth_.ended()) return;
  const auto* lookup = std::get_if<LookupCall>(&question.call);
  const bool not_found =
      lookup && lookup->set == SetName{name, version.next()} && answer.status == PSET_NOT_YET;
  const bool still_current = std::holds_alternative<LatestCall>(question.call) && answer.view &&
                             answer.view->last_version(name) == version;
  require(!not_found && !still_current, "a check said that {}@{} has a successor, but it has none",
          name, version.value);
}

void AnswerChecker::check_marks(const Answer& answer) {
  if (answer.view) {
    const bool older_set = std::ranges::any_of(looked_up_, [&](const auto& given) {
      return answer.view->last_version(given.first) < given.second;
    });
    require(answer.view->epoch() >= epoch() && !older_set,
            "a process went back: it was given epoch {} after something newer",
            answer.view->epoch().value);
    view_ = answer.view;
  } else if (answer.set && !answer.history) {
    const auto& [name, version] = answer.set->id;
    require(version >= mark(name), "a process went back: it was given {}@{} after version {}", name,
            version.value, mark(name).value);
    looked_up_[name] = version;
  }
}

void AnswerChecker::check_minority(const Question& question, const Answer& answer) const {
  const Duration taken = cluster_.daemon(machine_).now() - question.asked_local;
  const bool slow = taken > 2s && !question.interrupted;
  if (answer.status != PSET_OK && !slow) return;
  require(!cluster_.in_minority_since(machine_, question.asked), "n{} is in a minority, but {}",
          machine_, slow ? "took over 2 s to say so" : "did not refuse");
}

void AnswerChecker::check_publish(const Submission& submission, const Answer& answer) {
  const SetModel::Fate* fate = truth_.fate(submission.request.id);
  if (answer.status == PSET_OK) {
    require(fate && fate->status == PSET_OK && answer.view->epoch() >= fate->epoch,
            "a publish succeeded, but its view does not show it");
  } else if (answer.status != PSET_UNKNOWN) {
    check_failed(submission.request.id, answer.status);
    if (!fate) failed_[submission.request.id] = answer.status;
  }
}

// A publish that failed may leave a refusal in the log, unless it was said not to have been sent.
void AnswerChecker::check_failed(RequestId request, pset_status said) const {
  const SetModel::Fate* fate = truth_.fate(request);
  require(!fate || said != PSET_NO_QUORUM, "a publish reached the log after 'nothing was sent'");
  require(!fate || fate->status != PSET_OK, "a publish took effect, but failed with status {}",
          static_cast<int>(said));
}

// At some moment of a call that succeeds, spares would have been given that value or a greater one.
void AnswerChecker::check_commit(const Keep& keep, const Question& question, pset_status said) {
  const bool is_repeat = question.retry || commits_in_doubt_.contains({keep.set, keep.value});
  --open_commits_[{keep.set, keep.value}];
  if (said == PSET_UNKNOWN) commits_in_doubt_.insert({keep.set, keep.value});
  if (said != PSET_OK && said != PSET_UNDERCUT) return;
  const SetModel::SetVersion& version = truth_.committed(keep.set);
  require(version.last_commit >= keep.value,
          "a commit of {} is said to have taken effect, but never did", keep.value);
  if (said == PSET_UNDERCUT) {
    const auto values = truth_.values(keep.set.name);
    const bool lowered = std::any_of(std::ranges::find(values, keep.value), values.end(),
                                     [&](int64_t value) { return value < keep.value; });
    const bool refused = version.gone <= truth_.epoch() || version.last_commit > keep.value ||
                         !truth_.live(question.asker) || truth_.ended() ||
                         cluster_.was_retired(machine_);
    return require(is_repeat && lowered && refused, "a commit of {} is falsely called undercut",
                   keep.value);
  }
  const auto since = truth_.values(keep.set.name).subspan(std::max<size_t>(question.values, 1) - 1);
  require(std::ranges::any_of(since, [&](int64_t value) { return value >= keep.value; }),
          "a commit of {} succeeded, but spares would get an older value", keep.value);
}

void AnswerChecker::check_lookup(const SetName& set, const Answer& answer) const {
  const Version given = mark(set.name);
  require(!answer.set || answer.set->id == set, "a lookup gave another version than was named");
  require(answer.status != PSET_SUPERSEDED || given > set.version,
          "{}@{} is called superseded, but nothing newer was given", set.name, set.version.value);
  if (answer.status == PSET_NOT_FOUND && truth_.was_skipped(set)) return;
  require((answer.status != PSET_NOT_YET && answer.status != PSET_NOT_FOUND) || given < set.version,
          "{}@{} is called unknown, after version {} was given", set.name, set.version.value,
          given.value);
}

void AnswerChecker::check_met(ProcessId self, const Answer& answer) {
  const SetName& set = answer.set->id;
  const std::vector<SetModel::Meeting>& meetings = truth_.committed(set).meetings;
  const bool held = answer.meeting <= meetings.size();
  require(held && meetings[answer.meeting - 1].epoch == answer.view->epoch() &&
              meetings[answer.meeting - 1].value == answer.value,
          "process {} left meeting {} of {}@{} with an outcome of its own", self.value,
          answer.meeting, set.name, set.version.value);
  require(answer.meeting > collected_[set], "process {} collected a meeting twice", self.value);
  collected_[set] = answer.meeting;
  const auto first = standing_.extract(set);
  require(!first || answer.value <= first.mapped(),
          "the arrival of process {} did not stand after its call timed out", self.value);
}

void AnswerChecker::check_superseded(ProcessId self, const SetName& set) {
  const SetModel::SetVersion& version = truth_.committed(set);
  require(version.gone <= truth_.epoch(), "{}@{} is called superseded, but is current", set.name,
          set.version.value);
  const bool member = std::ranges::count(version.members, self.value) > 0;
  require(!member || waived_.contains(set) || collected_[set] == version.meetings.size(),
          "process {} is told 'superseded' of a meeting of {}@{} that held for others", self.value,
          set.name, set.version.value);
}

}  // namespace pset::sim
