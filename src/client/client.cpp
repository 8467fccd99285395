// The client's dealings with its daemon. Its calls are in client_calls.cpp, and its part
// in a repair that is foretold is in client_alarms.cpp.
#include "client/client.hpp"

#include "base/overloaded.hpp"
#include "directory/batch_parts.hpp"
#include "directory/commit_rows.hpp"
#include "directory/needs.hpp"
#include "directory/offer.hpp"

namespace pset {
namespace {

using Stage = Session::Stage;
using State = Attachment::State;

Answer ended(int32_t status, std::string message) {
  return {.status = PSET_ENDED, .message = std::move(message), .value = status};
}

}  // namespace

void Client::connected(TetherId tether, BootId boot, JobId meant) {
  session_.stage = Stage::kGreeting;
  Hello hello{session_.job, session_.replica.index(), tether, session_.mark, boot};
  if (joining_.size() == 1) hello.rank = joining_.begin()->second->options.label.rank;
  hello.meant = meant;
  outbox_.emplace_back(hello);
  for (const ProcessId process : member_ids_) outbox_.emplace_back(Claim{process});
}

void Client::disconnected(Time now, std::string reason) {
  session_.trouble = std::move(reason);
  if (farewell_) part();
  if (std::exchange(session_.stage, Stage::kDisconnected) == Stage::kDisconnected) return;
  session_.heard = now;
  session_.queries.disconnected();
  submissions_.disconnected();
  gatherings_.clear();
  renewals_.clear();
  outbox_.clear();
  early_ = {};  // only the next daemon can say that the job still has those entries
  late_touch_.reset();
  fetching_ = false;
}

void Client::receive(Time now, ToClient message) {
  std::visit(Overloaded{
                 [&](Welcome& told) { welcome(now, std::move(told)); },
                 [&](Farewell& told) { farewell(std::move(told)); },
                 [&](const Refused& refused) { submissions_.refuse(refused); },
                 [&](const Underway& underway) { submissions_.reassure(underway.request); },
                 [&](const LatestAnswer& answer) {
                   session_.queries.answer(answer);
                   observe(answer.index, now);
                   moved_ = moved_ || answer.index == Index();
                 },
                 [&](const Missed& missed) {
                   fetching_ = false;
                   for (const News& news : missed.entries) learn(news);
                 },
                 [&](const Recalled& recalled) { session_.queries.answer(recalled); },
                 [&](const Forsaken&) { session_.forsaken_at = now; },
                 [&](Stuck& stuck) { session_.stuck = std::move(stuck.meetings); },
             },
             message);
}

void Client::welcome(Time now, Welcome welcome) {
  if (session_.job == JobId()) {
    Result<View> view = View::from_snapshot(welcome.snapshot);
    if (!view) return shut({PSET_SYSTEM_ERROR, view.error().message});
    session_.job = welcome.job;
    session_.replica.reset(welcome.index, std::move(*view));
    session_.mark = welcome.mark;
  }
  session_.stage = Stage::kWelcomed;
  session_.layout_names = std::move(welcome.layout_names);
  session_.process_timeout = welcome.process_timeout;
  session_.node_timeout = welcome.node_timeout;
  session_.meeting_limit = welcome.meeting_limit;
  observe(welcome.index, now);
  take_attach_id(welcome.attach);
  interest_.reconnect();
  moved_ = true;

  for (const AttachmentPointer& observer : std::exchange(early_observers_, {})) {
    if (observer->state == State::kOutside) observer->state = State::kObserving;
    observer->marks.begin_at(session_.replica.view().epoch());
  }
  for (const ProcessId process : released_) send(Release{process});
  for (const auto& [id, member] : members_) {
    send_offer(*member);
    for (const Visit& visit : member->attendance.visits()) {
      if (!visit.view) gatherings_.add(now, visit.arrival(), id);
    }
  }
}

// Several attaches of one OS process have neighbouring ids already. Only the daemon can give such
// ids to ranks that each have an OS process of their own.
void Client::take_attach_id(RequestId id) {
  if (id == RequestId() || joining_.size() != 1) return;
  const auto [request, attachment] = *joining_.begin();
  if (submissions_.renumber(request, id)) joining_ = {{id, attachment}};
}

// The entries before it may hold the outcomes of meetings and requests.
void Client::farewell(Farewell farewell) {
  if (farewell_) return;
  session_.announced = std::max(session_.announced, farewell.after);
  const bool fetchable =
      session_.stage == Stage::kWelcomed && session_.replica.index() < farewell.after;
  farewell_ = std::move(farewell);
  if (!fetchable) part();
}

void Client::part() {
  if (session_.closed) return;
  const Farewell& farewell = *farewell_;
  if (farewell.status == PSET_ENDED ? session_.behind() : farewell.status != PSET_SYSTEM_ERROR) {
    for (const auto& [id, member] : members_) member->attendance.lose_sight();
  }
  if (farewell.status == PSET_ENDED) return shut(ended(farewell.job_status, farewell.message));
  if (farewell.status == PSET_EVICTED) {
    Departed all{.cause = Cause::kNodeRetired};
    for (const auto& [id, member] : members_) {
      append(all.processes, id.value);
      member->dismissed = true;
    }
    depart(all);
  }
  shut({farewell.status, farewell.message});
}

void Client::shut(Answer reason) {
  if (!session_.closed) session_.closed = std::move(reason);
}

void Client::learn(const News& news) {
  if (session_.stage != Stage::kWelcomed) return;
  session_.announced = std::max(session_.announced, news.index);
  if (news.alarm) return hear(news);
  const Index next = session_.replica.index().next();
  if (next > news.index) return;
  if (next.value + news.dropped < news.index.value) return early_.keep(news);
  apply(news);
  while (const std::optional<News> kept = early_.take_after(session_.replica.index())) apply(*kept);
}

// Half an entry can be neither undone nor applied again.
void Client::apply(const News& news) {
  if (session_.torn) return;
  try {
    apply_changes(news);
  } catch (const std::bad_alloc&) {
    session_.torn = stirred_ = true;
    shut({PSET_SYSTEM_ERROR, "out of memory"});  // short enough to need none
  }
}

void Client::apply_changes(const News& news) {
  session_.replica.skip_through(news.index.previous());
  const auto changes = split_batch(news.batch);
  if (!changes) return shut({PSET_SYSTEM_ERROR, changes.error().message});
  for (const std::string_view encoded : *changes) {
    const Result<Change> change = decode<Change>(encoded);
    if (!change) return shut({PSET_SYSTEM_ERROR, change.error().message});
    const Result<> applied = session_.replica.apply(*change);
    if (!applied) return shut({PSET_SYSTEM_ERROR, applied.error().message});
    apply(*change);
  }
  session_.replica.finish_entry();
  session_.mark = news.mark;
  settle_alarm();
  if (late_touch_ && late_touch_->index <= news.index) {
    session_.in_touch_until = std::exchange(late_touch_, std::nullopt)->until;
  }
  if (!session_.behind() && std::exchange(deferred_, false)) moved_ = true;
  if (farewell_ && news.index >= farewell_->after) part();
}

void Client::observe(Index index, Time alive) {
  if (session_.stage != Stage::kWelcomed) return;
  session_.announced = std::max(session_.announced, index);
  session_.heard = std::max(session_.heard, alive);
}

void Client::note_sleep(Time now, Duration length) {
  if (session_.stage == Stage::kDisconnected)
    session_.heard = std::min(now, session_.heard + length);
}

void Client::observe_touch(Time until) {
  if (session_.stage != Stage::kWelcomed || until == Time()) return;
  if (!session_.behind()) {
    session_.in_touch_until = until;
    return;
  }
  session_.in_touch_until = std::min(session_.in_touch_until, until);
  if (!late_touch_) late_touch_ = {session_.announced, until};
  late_touch_->until = std::min(late_touch_->until, until);
}

void Client::apply(const Change& change) {
  if (changes_) {
    for_each_commit(change, [&](const Change& one) { changes_->push_back(one); });
    if (change.commits.empty()) changes_->push_back(change);
  }
  moved_ = moved_ || !change.sets.empty() || !change.met.empty() || change.kept ||
           !change.commits.empty();
  if (!change.sets.empty() || !change.met.empty()) {
    for (const auto& [id, member] : members_) member->attendance.absorb(change, session_.replica);
    gatherings_.prune(session_.replica.view(), session_.replica.index());
    std::erase_if(renewals_, [&](const SetName& set) {
      return !session_.replica.find(set.name, set.version);
    });
  }
  for (const Attached& attached : change.attached.rows()) admit(attached);
  for (const Departed& departed : change.departed) depart(departed);
  if (!change.sets.empty()) {
    for (const auto& [id, member] : members_) member->attendance.redeem_offer(id, session_.replica);
    absentees_.expect();
  }
  for (const Outcome& outcome : change.outcomes) {
    const bool done = outcome.status == PSET_OK;
    submissions_.settle(outcome.request,
                        done ? Result<>() : fail(outcome.status, "{}", outcome.message),
                        &session_.replica);
    if (joining_.erase(outcome.request) != 0) moved_ = true;
  }
  if (const auto& end = change.end) {
    session_.ended_by_program = end->by_program;
    shut(ended(end->status, describe_end(*end)));
  }
}

void Client::admit(const Attached& attached) {
  const auto joining = joining_.extract(attached.request);
  if (!joining) return;
  submissions_.settle(attached.request, {});
  Attachment& attachment = *joining.mapped();
  if (attachment.state == State::kClosed) {
    released_.insert(attached.process);
    return send(Release{attached.process});
  }
  admissions_.push_back({attached.process});
  if (attachment.state == State::kOutside) {
    const Label label = attachment.options.label;
    if (attachment.options.role == PSET_ROLE_LAYOUT && label.launch == 0 &&
        attached.process != id_of_rank(label.rank))
      admissions_.back().refused_rank = label.rank;
    attachment.marks.begin_at(session_.replica.view().epoch());
  } else {
    attachment.marks.skip_to(session_.replica.view().epoch());
    attachment.unaware = true;
    moved_ = true;
  }
  members_.erase(attachment.id);
  member_ids_.erase(attachment.id);
  attachment.id = attached.process;
  attachment.state = State::kIn;
  attachment.attendance.rejoin();
  attachment.leaving = nullptr;
  attachment.unheard = {};
  members_[attachment.id] = joining.mapped();
  member_ids_.insert(attachment.id);
  // The daemon that took the request may not be the one that is running now.
  send(Claim{attachment.id});
  send_offer(attachment);
}

void Client::depart(const Departed& departed) {
  for (const ProcessId process : departed.among(released_)) released_.erase(process);
  for (const ProcessId process : departed.among(member_ids_)) {
    const auto member = members_.extract(process);
    if (!member) continue;
    member_ids_.erase(process);
    // One that rejoins has its new id by now, so this is a leave: see Leave::unaware.
    const bool left = departed.cause == Cause::kLeft || departed.cause == Cause::kRejoined;
    member.mapped()->state = left ? State::kLeft : State::kEvicted;
    member.mapped()->cause = departed.cause;
  }
}

AttachmentPointer Client::open(AttachOptions options) {
  return std::make_shared<Attachment>(Attachment{.options = std::move(options)});
}

void Client::close(const AttachmentPointer& attachment) {
  if (std::exchange(attachment->state, State::kClosed) == State::kIn) {
    members_.erase(attachment->id);
    member_ids_.erase(attachment->id);
    released_.insert(attachment->id);
    send(Release{attachment->id});
  }
  interest_.narrow(attachment.get());
  stirred_ = stirred_ || !calls_.empty();
}

void Client::follow(Attachment& attachment, const std::string& name) {
  attachment.followed.insert(name);
  interest_.add(name);
  interest_.narrow(&attachment);
}

void Client::note_silence(Attachment& attachment, Duration elapsed) {
  attachment.unheard = elapsed == Duration() ? elapsed : attachment.unheard + elapsed;
  if (attachment.state == State::kIn && attachment.unheard >= session_.process_timeout) {
    send(Hung{attachment.id});
  }
}

pset_state Client::check(const Attachment& attachment, const SetName& set) const {
  if (attachment.state == State::kEvicted || attachment.state == State::kLeft) {
    return PSET_STATE_EVICTED;
  }
  if (session_.closed && session_.closed->status == PSET_ENDED) return PSET_STATE_CHANGED;
  const Replica& replica = session_.replica;
  if (!replica.find(set.name, set.version) &&
      replica.view().last_version(set.name) >= set.version) {
    return PSET_STATE_CHANGED;
  }
  const Alarm* alarm = session_.forewarning.alarm();
  if (session_.forewarning.dooms(set) && !(alarm && alarm->evicts(attachment.id))) {
    return PSET_STATE_CHANGED;
  }
  const bool informed = session_.stage == Stage::kWelcomed && !session_.behind();
  return informed && !session_.closed ? PSET_STATE_UNCHANGED : PSET_STATE_OUT_OF_TOUCH;
}

pset_state Client::advise(Time now, Attachment& attachment, const SetName& set) {
  const pset_state state = check(attachment, set);
  interest_.add(set.name);
  attachment.checks = true;
  attachment.told = state == PSET_STATE_CHANGED;
  if (state == PSET_STATE_CHANGED && !session_.closed && session_.forewarning.dooms(set)) {
    attachment.promise = session_.forewarning.promise(set);
  }
  if (state == PSET_STATE_CHANGED || state == PSET_STATE_EVICTED) return state;
  if (!session_.closed && now < session_.in_touch_until) return PSET_STATE_UNCHANGED;
  attachment.attendance.lose_touch(attachment.marks.floor());
  return PSET_STATE_OUT_OF_TOUCH;
}

// Whatever is lost for want of a desk is said again at the next Welcome.
void Client::send(ToDesk message) {
  if (session_.stage == Stage::kWelcomed) outbox_.push_back(std::move(message));
}

Time Client::deadline() const {
  const bool served = session_.stage == Stage::kWelcomed && !session_.closed;
  return std::min(gatherings_.deadline(),
                  served ? std::min(absentees_.deadline(), held_until_) : kNever);
}

std::vector<ToDesk> Client::flush(Time now) {
  if (session_.closed) gatherings_.clear();
  if (session_.closed) return {};
  if (std::exchange(moved_, false)) {
    make_owed_arrivals(now);
    for (auto& [id, open] : calls_) advance(now, open);
  }
  if (session_.stage != Stage::kDisconnected) session_.queries.flush_recalls(outbox_);
  if (session_.stage == Stage::kWelcomed) {
    if (session_.behind() && !std::exchange(fetching_, true)) {
      send(Fetch{session_.replica.index().next()});
    }
    interest_.flush(outbox_);
    keep_promises();
    send_vigils(now);
    if (Runs absentees = absentees_.look(now, session_.meeting_limit, members_);
        !absentees.empty()) {
      send(make_truancy(std::move(absentees)));
    }
    held_until_ = hold_requests_until();
    if (now >= held_until_) {
      held_until_ = kNever;
      session_.queries.flush_asks(outbox_);
      submissions_.flush(session_.replica.index(), outbox_);
    }
    for (Arrival& arrival : gatherings_.take_ready(now, session_.replica.view(),
                                                   session_.forewarning.alarm(), member_ids_)) {
      send(std::move(arrival));
    }
  }
  return std::exchange(outbox_, {});
}

}  // namespace pset
