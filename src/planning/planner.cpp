#include "planning/planner.hpp"

#include <map>
#include <utility>

#include "planning/batch_writer.hpp"
#include "planning/drain.hpp"
#include "planning/inbox.hpp"
#include "planning/meetings.hpp"
#include "planning/publish.hpp"
#include "planning/repair.hpp"

namespace pset {
namespace {

// Ranks that waited out an election get this long to reach the new coordinator.
constexpr Duration kStartupGrace = std::chrono::milliseconds(2500);
// Every epoch wakes every process, and nobody can meet on a set with a vacancy. So while the job
// lacks processes, those that come get an epoch only this often.
constexpr Duration kPartialFillGap = std::chrono::seconds(2);
// However many processes the job lacks, so many are worth a round.
constexpr size_t kAmpleCrowd = 4096;

Departed departure_of(ProcessId process, Cause cause) { return {{{process.value, 1, 1}}, cause}; }

template <class Value>
std::vector<Shared<Value>> shared_by(ProcessId process, Value value) {
  if (value == Value()) return {};
  return {{value, {{process.value, 1, 1}}}};
}

uint32_t most_vacancies(const View& view) {
  uint32_t most = 0;
  view.for_each([&](const SetPointer& set) { most = std::max(most, set->members.vacancies()); });
  return most;
}

}  // namespace

// What the planner keeps from batch to batch.
struct Planner::State {
  State(const Directory& directory, Time now)
      : ahead(directory),
        startup(ahead),
        spares(ahead.processes().spares()),
        inbox(directory.last_outcome()),
        meetings(directory.layout().meeting_limit),
        began(now),
        review_at(now) {}

  [[nodiscard]] Time urgent_at() {
    const bool pressing = inbox.size(Urgency::kUrgent) != 0 || !deaths.empty() ||
                          !renewals.empty() || meetings.any_complete() || has_awaited_crowd();
    return pressing ? began : std::min(review_at, ahead.held() ? kNever : meetings.deadline());
  }
  [[nodiscard]] bool has_bulk() const {
    return inbox.size(Urgency::kComingOrGoing) + inbox.size(Urgency::kChange) != 0;
  }
  [[nodiscard]] size_t unfilled(size_t more_vacancies = 0) const {
    const size_t vacancies = most_vacancies(ahead.view()) + more_vacancies;
    return vacancies - std::min<size_t>(vacancies, ahead.spare_count());
  }
  [[nodiscard]] bool has_awaited_crowd() {
    const size_t crowd = inbox.size(Urgency::kComingOrGoing);
    if (crowd == 0) return false;
    if (!lacking) lacking = std::max<size_t>(length(startup.missing()), unfilled());
    return *lacking != 0 && crowd >= std::min(*lacking, kAmpleCrowd);
  }
  [[nodiscard]] bool is_current(const SetName& set) const {
    const SetPointer current = ahead.view().find(set.name);
    return current && current->id == set;
  }
  // Returns the node's processes. Its waiting attaches are dropped only if it has some, since their
  // departure is what tells a node that still runs to send those again.
  [[nodiscard]] std::vector<ProcessId> give_up_on(NodeId node) {
    if (ahead.has_live_processes(node)) inbox.drop_attaches(node);
    return ahead.live_processes_on(node);
  }

  Directory ahead;  // with every planned batch applied
  Startup startup;
  std::vector<ProcessId> spares;
  Inbox inbox;
  Meetings meetings;
  std::map<ProcessId, Cause> deaths;
  std::map<SetName, ProcessId> renewals;  // with the first who asked
  Time began;
  Time startup_due = kNever;
  std::optional<size_t> lacking;  // processes, for the job to be whole; worked out when needed
  bool owes_epoch = false;        // to processes that have come
  Time partial_fill_at{};         // the next, at the earliest
  Time review_at;                 // when the passing of time alone may change a set
};

// Plans one batch.
class Planner::Round {
 public:
  Round(State& state, const Moment& moment)
      : state_(state),
        directory_(state.ahead),
        moment_(moment),
        writer_(state.ahead, moment.index, moment.wall_time),
        unsettled_(moment.now >= state.review_at || state.owes_epoch) {}

  Batch run() && {
    const bool bulk = moment_.epochs != 0;
    const bool awaited = state_.has_awaited_crowd();
    take_deaths();
    take_absentees();
    // An operator's word may be about the very nodes whose attaches wait.
    const bool ordered = state_.inbox.size(Urgency::kUrgent) != 0;
    if (!ordered && (bulk || awaited || lacks_spares())) take_comings_and_goings();
    settle_or_put_off();
    complete_meetings();
    spent_ = 0;  // or a job whose every repair is dear would never serve a request
    const uint64_t epoch = directory_.view().epoch().value;
    while (has_room(epoch + kMaxEpochsPerBatch) && !state_.renewals.empty()) renew_one();
    serve_all(Urgency::kUrgent, epoch + kMaxEpochsPerBatch);
    if (bulk) serve_all(Urgency::kChange, epoch + moment_.epochs);
    state_.lacking.reset();
    return std::move(writer_).finish();
  }

 private:
  [[nodiscard]] bool has_room(uint64_t last_epoch) const {
    return !writer_.full() && spent_ < kFullBatchEffort &&
           directory_.view().epoch().value < last_epoch;
  }

  // Vacancies are filled first, so that no request takes the spares that they wait for.
  void serve_all(Urgency kind, uint64_t last_epoch) {
    while (has_room(last_epoch) && state_.inbox.size(kind) != 0) {
      settle();
      serve(state_.inbox.pop(kind, moment_.index));
      settle();
    }
  }

  void take_deaths() {
    for (const auto& [process, cause] : std::exchange(state_.deaths, {})) {
      if (!directory_.ended()) depart(process, cause);
    }
  }

  // A meeting that is about to be superseded by other deaths is not judged.
  void take_absentees() {
    if (directory_.held() || !departed_.empty()) return;
    const Meetings::Overdue overdue = state_.meetings.take_overdue(moment_.now);
    if (directory_.ended()) return;
    for (const ProcessId process : overdue.absent) depart(process, Cause::kMissedMeeting);
    for (const SetName& set : overdue.unheard) state_.renewals.try_emplace(set);
  }

  // Whether attaches that wait may save this batch's repair from leaving ranks vacant.
  [[nodiscard]] bool lacks_spares() const {
    return departures_ != 0 && state_.inbox.size(Urgency::kComingOrGoing) != 0 &&
           state_.unfilled(departures_) != 0;
  }

  // They share one change, and so one epoch, with any deaths before them.
  void take_comings_and_goings() {
    while (!writer_.full() && state_.inbox.size(Urgency::kComingOrGoing) != 0) {
      serve(state_.inbox.pop(Urgency::kComingOrGoing, moment_.index));
    }
  }

  void settle_or_put_off() {
    const bool crowded = writer_.full() && state_.inbox.size(Urgency::kComingOrGoing) != 0;
    const bool partial = unsettled_ && departed_.empty() && (crowded || state_.unfilled() != 0);
    if (partial && crowded && !state_.owes_epoch) {
      state_.partial_fill_at = moment_.now + kPartialFillGap;
    }
    if (partial && moment_.now < state_.partial_fill_at) {
      state_.owes_epoch = true;
      state_.review_at = state_.partial_fill_at;
      return writer_.close();
    }
    const Epoch before = directory_.view().epoch();
    settle();
    if (partial && directory_.view().epoch() != before) {
      state_.partial_fill_at = moment_.now + kPartialFillGap;
    }
  }

  void complete_meetings() {
    std::vector<Met> met = state_.meetings.take_complete();
    if (met.empty() || directory_.ended()) return;
    for (Met& one : met) {
      if (one.value == PSET_NO_VALUE) one.value = directory_.kept_value(one.set.name);
      one.committed = directory_.committed_value(one.set.name);
    }
    writer_.add({.met = std::move(met)});
    writer_.close();
  }

  void renew_one() {
    const auto renewal = state_.renewals.extract(state_.renewals.begin());
    if (directory_.ended() || !state_.is_current(renewal.key())) return;
    Draft draft(directory_.view(), spent_);
    draft.edit(renewal.key().name);
    draft.follow_unions();
    add_epoch({.sets = draft.finish(), .author = renewal.mapped()});
    writer_.close();
  }

  void serve(const Request& request) {
    const Result<> done = check_author(request).and_then([&] {
      return std::visit([&](const auto& action) { return carry_out(request, action); },
                        request.action);
    });
    if (done && std::holds_alternative<Attach>(request.action)) return;
    Outcome outcome{request.id};
    if (!done) outcome = {request.id, done.error().status, done.error().message};
    Change answer{.outcomes = {std::move(outcome)}};
    if (done && request.author == ProcessId()) answer.origin = request.node;
    writer_.add(std::move(answer));
  }

  [[nodiscard]] Result<> check_author(const Request& request) const {
    if (directory_.ended()) return fail(PSET_ENDED, "the job has ended");
    const ProcessId author = request.author;
    if (author == ProcessId() || directory_.processes().is_live(author) ||
        std::holds_alternative<Attach>(request.action)) {
      return {};
    }
    return fail(PSET_EVICTED, "process {} is no longer in the job", author.value);
  }

  Result<> carry_out(const Request& request, const Attach& attach) {
    return state_.startup.admit(request, attach).map([&](const Attached& attached) {
      depart(attach.previous, Cause::kRejoined);
      writer_.add({.attached = {attached},
                   .boots = shared_by(attached.process, attach.boot),
                   .families = shared_by(attached.process, attach.family)});
      if (attached.spare) state_.spares.push_back(attached.process);
      unsettled_ = true;
    });
  }

  Result<> carry_out(const Request& request, const Leave& /*leave*/) {
    if (request.author == ProcessId()) return fail(PSET_BAD_ARGUMENT, "only a process can leave");
    depart(request.author, Cause::kLeft);
    return {};
  }

  Result<> carry_out(const Request& request, const Publish& publish) {
    SparePicker spares = spare_picker();
    return plan_publish(publish, directory_, state_.startup, spares, spent_)
        .map([&](Change change) {
          change.author = request.author;
          add_epoch(std::move(change));
        });
  }

  static Result<> carry_out(const Request& /*request*/, const Renew& /*renew*/) {
    broken_invariant("renewals bypass the inbox", __FILE__, __LINE__);
  }

  Result<> carry_out(const Request& request, const End& end) {
    if (end.reason.size() > kMaxReasonBytes) {
      return fail(PSET_BAD_ARGUMENT, "a reason has {} bytes at most, not {}", kMaxReasonBytes,
                  end.reason.size());
    }
    writer_.add({.end = end, .author = request.author});
    return {};
  }

  Result<> carry_out(const Request& /*request*/, const Hold& hold) {
    if (directory_.held()) state_.meetings.extend(moment_.now);
    writer_.add({.hold = hold});
    return {};
  }

  Result<> carry_out(const Request& /*request*/, const Drain& drain) {
    if (drain.node.value >= kMaxNodes) {
      return fail(PSET_BAD_ARGUMENT, "there is no node {}", drain.node.value);
    }
    if (drain.drained && !drain.forced) {
      Result<> harmless = check_drain(drain.nodes(), directory_, state_.startup, spare_picker(),
                                      moment_.wall_time, spent_);
      if (!harmless) return harmless;
    }
    writer_.add({.drain = drain});
    unsettled_ = true;
    if (!drain.drained) return {};
    for (const ProcessId member : members_on(drain.nodes(), directory_)) {
      depart(member, Cause::kDrained);
    }
    return {};
  }

  Result<> carry_out(const Request& request, const Keep& keep) {
    const SetName& set = keep.set;
    if (Result<> name = check_name(set.name); !name) return name;
    if (keep.value == PSET_NO_VALUE) return fail(PSET_BAD_ARGUMENT, "there is no value to keep");
    if (set.version == Version() || set.version > directory_.view().last_version(set.name)) {
      return fail(PSET_NOT_FOUND, "there is no {}", to_string(set));
    }
    if (!state_.is_current(set)) {
      return fail(PSET_SUPERSEDED, "{} is no longer current", to_string(set));
    }
    // It may be one that its sender gave up on, and whose checkpoint is gone.
    if (const auto committed = directory_.committed_value(set); committed > keep.value) {
      return fail(PSET_CONFLICT, "{} has already committed {}, which is more than {}",
                  to_string(set), *committed, keep.value);
    }
    writer_.add({.author = request.author, .kept = keep});
    return {};
  }

  Result<> carry_out(const Request& /*request*/, const DeclareDead& dead) {
    dead.nodes.for_each([&](NodeId node) {
      for (const ProcessId process : state_.give_up_on(node)) depart(process, Cause::kNodeDead);
    });
    return {};
  }

  void depart(ProcessId process, Cause cause) {
    if (!directory_.processes().is_live(process)) return;
    if (!directory_.processes().is_spare(process)) {
      departed_.insert(process);
      ++departures_;
      unsettled_ = true;
    }
    writer_.add({.departed = {departure_of(process, cause)}});
    if (directory_.has_died_out(directory_.family_of(process))) unsettled_ = true;
  }

  // Closes the open change, with the epoch that its comings and goings call for.
  void settle() {
    state_.owes_epoch = false;
    if (std::exchange(unsettled_, false) && !directory_.ended()) {
      const Time startup_due = give_up_on_missing_ranks();
      Draft draft(directory_.view(), spent_);
      state_.startup.make_ready_sets(draft);
      SparePicker spares = spare_picker();
      const IdSet departed = std::exchange(departed_, {});
      Repair::Verdict verdict =
          Repair(directory_, draft, departed).run(spares, state_.startup, moment_.wall_time);
      draft.follow_unions();
      if (!draft.working().empty()) {
        add_epoch({.sets = draft.finish(), .enlisted = std::move(verdict.enlisted)});
      }
      state_.review_at =
          std::min(state_.startup.due() ? startup_due : kNever, steady_time(verdict.next_chance));
    }
    if (directory_.ended()) state_.review_at = kNever;
    writer_.close();
  }

  // Returns when it would, if that is still to come.
  Time give_up_on_missing_ranks() {
    const Duration grace = std::min(kStartupGrace, directory_.layout().startup_limit);
    // The first attach was timed by a clock that may be far ahead of this one.
    if (const std::optional<Duration> wall_due = state_.startup.due()) {
      state_.startup_due = std::min({state_.startup_due, steady_time(wall_due),
                                     moment_.now + directory_.layout().startup_limit});
    }
    const Time due = std::max(state_.startup_due, state_.began + grace);
    if (moment_.now < due) return due;
    if (Runs missing = state_.startup.missing(); !missing.empty()) {
      writer_.add({.departed = {{std::move(missing), Cause::kNeverCame}}});
    }
    return kNever;
  }

  void add_epoch(Change change) {
    for (const SetChange& changed : change.sets) state_.meetings.cancel(changed.set.name);
    writer_.add(std::move(change));
  }

  [[nodiscard]] SparePicker spare_picker() {
    return {state_.spares, directory_, moment_.late, moment_.wall_time};
  }

  [[nodiscard]] Time steady_time(std::optional<Duration> wall_time) const {
    return wall_time ? moment_.now + (*wall_time - moment_.wall_time) : kNever;
  }

  State& state_;
  const Directory& directory_;
  const Moment& moment_;
  BatchWriter writer_;
  bool unsettled_;         // the open change may call for an epoch
  IdSet departed_;         // in the open change
  size_t departures_ = 0;  // in the batch
  Effort spent_ = 0;
};

// The floor is the last outcome rather than `applied`, so that a request repeated as soon as the
// new coordinator is known need not wait for its sender to see this term's first entry.
Planner::Planner(const Directory& directory, Index applied, Time now)
    : state_(std::make_unique<State>(directory, now)) {
  PSET_ASSERT(directory.last_outcome() <= applied);
}

Planner::Planner(Planner&& other) noexcept = default;
Planner& Planner::operator=(Planner&& other) noexcept = default;
Planner::~Planner() = default;

size_t Planner::room() const { return state_->inbox.room(); }

void Planner::submit(Request request) {
  const Renew* renew = std::get_if<Renew>(&request.action);
  if (renew == nullptr) {
    state_->inbox.push(std::move(request));
  } else if (state_->is_current(renew->set)) {
    state_->renewals.try_emplace(renew->set, request.author);
  }
}

void Planner::arrive(const Arrival& arrival, Time now) {
  state_->meetings.arrive(arrival, state_->ahead.view(), now);
}

void Planner::evict(const Death& death) {
  if (death.cause > kLastCause || !state_->ahead.processes().is_live(death.process)) return;
  state_->deaths[death.process] = death.cause;
}

void Planner::evict_node(NodeId node, Cause cause) {
  for (const ProcessId process : state_->give_up_on(node)) evict({process, cause});
}

Batch Planner::plan(const Moment& moment) {
  const bool bulk = moment.epochs != 0 && has_bulk();
  if (!bulk && moment.now < deadline()) return {};
  return Round(*state_, moment).run();
}

Time Planner::deadline() const { return state_->urgent_at(); }

bool Planner::has_deaths() const { return !state_->deaths.empty(); }

bool Planner::has_bulk() const { return state_->has_bulk(); }

size_t Planner::waiting_changes() const { return state_->inbox.size(Urgency::kChange); }

std::vector<StuckMeeting> Planner::stuck_meetings(Time now) const {
  return state_->meetings.stuck(now);
}

}  // namespace pset
