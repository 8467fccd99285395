#include "planning/planner.hpp"

#include <algorithm>
#include <utility>

#include "directory/family.hpp"
#include "directory/offer.hpp"
#include "directory/wholeness.hpp"
#include "planning/draft.hpp"
#include "planning/drain.hpp"
#include "planning/root_ports.hpp"
#include "planning/serve.hpp"
#include "planning/world_ends.hpp"

namespace pset {
namespace {

// So many commits leave room for the urgent work that they go ahead of.
constexpr size_t kMostEarlyCommits = 512;

// A launcher comes to a meeting when its ranks have exited, and the others' may work on for hours.
bool has_ranks_at_work(const WorldRecord* world) {
  return world != nullptr && world->state.current && !world->state.in_place;
}

// Chooses what goes into one batch, and in what order.
class Round {
 public:
  Round(PlannerState& state, const Planner::Moment& moment)
      : state_(state), directory_(state.ahead), moment_(moment), batch_(state, moment) {}

  Batch run() && {
    const bool bulk = moment_.epochs != 0;
    const bool last_call = state_.startup.is_under_way() && moment_.now >= state_.startup_due;
    const bool awaited = last_call || state_.has_awaited_crowd();
    if (state_.inbox.has_commits()) save_commits();
    take_deaths();
    take_absentees();
    broken_blocks_.for_each([&](NodeId node) { batch_.depart_block(node, Cause::kNeighbour); });
    // An operator's word may be about the very nodes whose attaches wait.
    const bool ordered = state_.inbox.size(Urgency::kUrgent) != 0;
    if (!ordered && (bulk || awaited || lacks_spares())) take_comings_and_goings();
    batch_.settle_or_put_off();
    complete_meetings();
    batch_.spent() = 0;  // or a job whose every repair is dear would never serve a request
    const uint64_t epoch = directory_.view().epoch().value;
    while (has_room(epoch + kMaxEpochsPerBatch) && !state_.renewals.empty()) renew_one();
    serve_all(Urgency::kUrgent, epoch + kMaxEpochsPerBatch);
    // The drain of a node that joins again must share its entry, since no successor would repeat
    // it.
    while (state_.inbox.has_forced_drain()) serve_one(Urgency::kUrgent);
    if (bulk) serve_all(Urgency::kChange, epoch + moment_.epochs);
    end_due_worlds(state_, batch_);
    state_.meetings.reconsider(barrier());
    state_.lacking.reset();
    return std::move(batch_.writer()).finish();
  }

 private:
  [[nodiscard]] bool has_room(uint64_t last_epoch) {
    return !batch_.writer().full() && batch_.spent() < kFullBatchEffort &&
           directory_.view().epoch().value < last_epoch;
  }

  // Vacancies are filled first, so that no request takes the spares that they wait for.
  void serve_all(Urgency kind, uint64_t last_epoch) {
    while (has_room(last_epoch) && state_.inbox.size(kind) != 0) serve_one(kind);
  }

  void serve_one(Urgency kind) {
    batch_.settle();
    serve(state_.inbox.pop(kind, moment_.index), state_, moment_, batch_);
    batch_.settle();
  }

  // A commit fails once its version is superseded, and its checkpoint is then lost. So one that
  // waits goes ahead of whatever may end that version. Other sets' commits stay out of a repair's
  // entry, which could not wait for arrivals with their outcomes in it.
  void save_commits() {
    std::map<std::string, bool> doomed;
    serve_commits([&](const Keep& keep) {
      const auto [known, fresh] = doomed.try_emplace(keep.set.name);
      if (fresh) known->second = is_doomed(keep.set.name);
      return known->second;
    });
    if (may_end_any_version()) serve_commits([](const Keep& /*keep*/) { return true; });
  }

  void serve_commits(const std::function<bool(const Keep&)>& chosen) {
    size_t count = state_.inbox.advance_commits(
        [&](const Keep& keep) { return chosen(keep) && state_.is_current(keep.set); });
    for (; count > 0 && early_commits_ < kMostEarlyCommits; --count, ++early_commits_) {
      serve(state_.inbox.pop(Urgency::kChange, moment_.index), state_, moment_, batch_);
      batch_.writer().close();
    }
  }

  [[nodiscard]] bool is_doomed(const std::string& name) const {
    const SetPointer set = directory_.view().find(name);
    if (!set) return false;
    // A rank of a block takes its neighbours along, and they may be in any set.
    const auto ends_it = [&](const auto& death) {
      return set->members.rank_of(death.first) || directory_.is_in_block(death.first);
    };
    return state_.renewals.contains(set->id) || std::ranges::any_of(state_.deaths, ends_it);
  }

  // Whether work waits whose effects on the sets are known only once it has been planned.
  [[nodiscard]] bool may_end_any_version() const {
    return state_.inbox.size(Urgency::kUrgent) + state_.inbox.size(Urgency::kComingOrGoing) != 0 ||
           moment_.now >= std::min(state_.review_at, state_.meetings.deadline());
  }

  void take_deaths() {
    for (const auto& [process, cause] : std::exchange(state_.deaths, {})) {
      if (!directory_.ended()) evict(process, cause);
    }
  }

  void evict(ProcessId process, Cause cause) {
    const std::optional<ProcessRecord> record = directory_.process(process);
    if (record && directory_.is_in_block(process)) broken_blocks_.set(record->node);
    batch_.depart(process, cause);
  }

  // A meeting that is about to be superseded by other deaths is not judged.
  void take_absentees() {
    if (directory_.held() || batch_.departures() != 0) return;
    if (moment_.now < state_.meetings.deadline()) return;
    const Bitmap unready = state_.unready.at(moment_.now);
    const IdSet excused = state_.excused.at(moment_.now);
    const auto is_held_up = [&](ProcessId id) {
      const auto process = directory_.process(id);
      const WorldRecord* world =
          directory_.declares_worlds() ? directory_.world_of(id) : &directory_.only_world();
      return excused.contains(id) || (process && unready.test(process->node)) ||
             (directory_.family_of(id) == family_named(kLaunchersFamily) &&
              has_ranks_at_work(world));
    };
    const Meetings::Overdue overdue = state_.meetings.take_overdue(moment_.now, is_held_up);
    if (directory_.ended()) return;
    for (const ProcessId process : overdue.absent) evict(process, Cause::kMissedMeeting);
    for (const SetName& set : overdue.unheard) {
      if (!has_ranks_at_work(directory_.world(set.name))) state_.renewals.try_emplace(set);
    }
  }

  // Whether attaches that wait may save this batch's repair from leaving ranks vacant.
  [[nodiscard]] bool lacks_spares() const {
    return batch_.departures() != 0 && state_.inbox.size(Urgency::kComingOrGoing) != 0 &&
           state_.unfilled(batch_.departures()) != 0;
  }

  // They share one change, and so one epoch, with any deaths before them.
  void take_comings_and_goings() {
    while (!batch_.writer().full() && state_.inbox.size(Urgency::kComingOrGoing) != 0) {
      serve(state_.inbox.pop(Urgency::kComingOrGoing, moment_.index), state_, moment_, batch_);
    }
  }

  [[nodiscard]] Meetings::Barrier barrier() const {
    return [this](const std::string& name) { return is_finishing(name, directory_); };
  }

  void complete_meetings() {
    state_.meetings.redeem_offers(directory_.view(), moment_.now);
    std::vector<Met> met =
        state_.meetings.take_complete(moment_.now, moment_.later_meetings, barrier());
    if (met.empty() || directory_.ended()) return;
    for (Met& one : met) {
      if (one.value == PSET_NO_VALUE) one.value = directory_.kept_value(one.set.name);
      one.committed = directory_.committed_value(one.set.name);
    }
    choose_root_ports(met, directory_, moment_.wall_time);
    Change change{.met = std::move(met)};
    change.disbanded = disbanded_by(change, directory_);
    batch_.writer().add(std::move(change));
    batch_.writer().close();
  }

  void renew_one() {
    const auto renewal = state_.renewals.extract(state_.renewals.begin());
    if (directory_.ended() || !state_.is_current(renewal.key())) return;
    batch_.renew(renewal.key().name, renewal.mapped());
    batch_.writer().close();
  }

  PlannerState& state_;
  const Directory& directory_;
  const Planner::Moment& moment_;
  OpenBatch batch_;
  Bitmap broken_blocks_;
  size_t early_commits_ = 0;
};

}  // namespace

// The floor is the last outcome rather than `applied`, so that a request repeated as soon as the
// new coordinator is known need not wait for its sender to see this term's first entry.
Planner::Planner(const Directory& directory, Index applied, Time now, Duration startup_spent)
    : state_(std::make_unique<PlannerState>(directory, now)) {
  if (state_->startup.is_under_way()) {
    const Duration limit = directory.layout().startup_limit;
    state_->startup_due = now + limit - std::clamp(startup_spent, Duration(), limit);
  }
  PSET_ASSERT(directory.last_outcome() <= applied);
}

Planner::Planner(Planner&& other) noexcept = default;
Planner& Planner::operator=(Planner&& other) noexcept = default;
Planner::~Planner() = default;

size_t Planner::room() const { return state_->inbox.room(); }

void Planner::submit(Request request) {
  const Renew* renew = std::get_if<Renew>(&request.action);
  if (renew == nullptr) {
    // A member whose commit is too late may wait for that answer before it comes to its repair.
    const auto* keep = std::get_if<Keep>(&request.action);
    const bool routine = urgency_of(request) == Urgency::kUrgent ||
                         (keep != nullptr && state_->is_current(keep->set));
    state_->only_commits = routine && (state_->only_commits || !has_bulk());
    state_->inbox.push(std::move(request));
  } else if (state_->is_current(renew->set)) {
    state_->renewals.try_emplace(renew->set, request.author);
  }
}

void Planner::arrive(const Arrival& arrival, Time now) {
  if (is_vigil(arrival)) return state_->vigils.note(arrival, view(), now);
  if (is_excuse(arrival)) return state_->excused.note(ids_in(arrival), now);
  state_->meetings.arrive(arrival, state_->ahead.view(), now);
}

void Planner::evict(const Death& death) {
  if (death.cause > kLastCause || !state_->ahead.processes().is_live(death.process)) return;
  state_->deaths[death.process] = death.cause;
}

void Planner::evict_node(NodeId node, Cause cause) {
  for (const ProcessId process : state_->give_up_on(node)) evict({process, cause});
}

bool Planner::can_spare(const std::vector<NodeId>& nodes, Duration wall_time,
                        const Bitmap& late) const {
  Bitmap leaving;
  for (const NodeId node : nodes) leaving.set(node);
  return !has_deaths() && check_dispensable(leaving, state_->ahead, wall_time, late);
}

Batch Planner::plan(const Moment& moment) {
  state_->meetings.resume(moment.now);
  if (state_->meetings.deadline() != kNever) state_->unready.note(moment.unready, moment.now);
  const bool bulk = moment.epochs != 0 && has_bulk();
  if (!bulk && moment.now < deadline(moment.later_meetings)) return {};
  return Round(*state_, moment).run();
}

void Planner::begin_round(Time now) { state_->meetings.pause(now); }

Time Planner::deadline(bool later_meetings) const {
  return later_meetings && has_later_meetings() ? state_->began : state_->urgent_at();
}

bool Planner::has_later_meetings() const { return state_->meetings.any_later_complete(); }

Duration Planner::startup_spent(Time now) const {
  if (!state_->startup.is_under_way() || state_->startup_due == kNever) return {};
  return state_->ahead.layout().startup_limit - (state_->startup_due - now);
}

const View& Planner::view() const { return state_->ahead.view(); }

bool Planner::has_deaths() const { return !state_->deaths.empty(); }

bool Planner::has_bulk() const { return state_->has_bulk(); }

bool Planner::has_only_commits() const { return state_->only_commits && has_bulk(); }

size_t Planner::waiting_changes() const { return state_->inbox.size(Urgency::kChange); }

std::vector<StuckMeeting> Planner::stuck_meetings(Time now) {
  std::vector<StuckMeeting> stuck = state_->meetings.stuck(now);
  IdSet waiting = state_->vigils.waiting(view(), now);
  if (waiting.empty()) return stuck;
  waiting.merge(state_->meetings.arrived_in_vain());
  if (are_all_workers(waiting, state_->ahead)) stuck.push_back(state_->vigils.standstill(now));
  return stuck;
}

}  // namespace pset
