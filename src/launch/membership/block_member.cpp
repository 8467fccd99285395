#include "launch/membership/block_member.hpp"

#include <thread>

#include "base/overloaded.hpp"
#include "client/handles.hpp"
#include "launch/membership/read_world.hpp"
#include "local/admin.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

// Each rank's MPI_Init costs time and memory in proportion to it.
uint32_t declared_size(uint32_t layout_ranks) {
  constexpr uint64_t kStartsOfEachRank = 4096;
  return std::min<uint64_t>(std::max(layout_ranks, 16U) * kStartsOfEachRank, kMaxWorldSize);
}

}  // namespace

InPlace::InPlace(const Plan& plan, JobObserver& job, std::deque<Event>& events, Output& output,
                 SupervisorLink& supervision, SurrenderLedger& ledger,
                 std::function<bool()> has_leavers)
    : Membership(plan, job, events),
      output_(output),
      supervision_(supervision),
      has_leavers_(std::move(has_leavers)),
      machine_(plan.layout_ranks, plan.policy),
      lease_(plan.set, machine_, ledger),
      dead_ends_(plan.set, plan.policy.stall),
      latecomers_(plan.watch.progress_limit) {
  const auto in_ms = [](Duration time) {
    return std::chrono::ceil<std::chrono::milliseconds>(time).count();
  };
  plan.board->silence_limit_ms = in_ms(2 * (plan.frozen_limit + plan.policy.ride_through));
  plan.board->signal_spread_ms = in_ms(plan.policy.signal_spread());
}

void InPlace::open() {
  Membership::open();
  read_log();  // from here on the observer keeps the changes
}

void InPlace::serve(Time now) {
  serve_calls();
  ask_for_block();
  proxies_.remove_if([this](Proxy& proxy) { return serve(proxy); });
  read_log();
  look_for_spare(now);
  look_for_dead_end(now);
  if (plan_.watch.progress_limit != Duration()) look_for_latecomers(now);
  plan_.board->is_held = supervision_.notice().held;
}

void InPlace::look_for_latecomers(Time now) {
  const Duration elapsed = now - std::exchange(counted_, now);
  const uint64_t bytes = output_.bytes_read();
  const bool has_written = std::exchange(output_bytes_, bytes) != bytes;
  if (has_written && plan_.watch.progress_output) latecomers_.note_progress();
  // Every node may look, so the looks are rare until the limit is near.
  if (const auto left = latecomers_.time_left(); left && progress_file_.take_change(now, *left / 2))
    latecomers_.note_progress();
  const supervision::Notice& notice = supervision_.notice();
  const bool could_run = elapsed <= plan_.policy.longest_nap() && now < leased_until_ &&
                         (has_written || !output_.is_busy());
  if (!could_run || notice.held || notice.ended) return;
  // A program that meets only on other sets may have ranks that never rebuild.
  const bool is_due =
      notice.world.set.name.empty() ? !machine_.has_any_set_met() : !notice.world.current;
  std::vector<bool> awaited;
  for (const std::optional<ProcessId> member : machine_.members())
    awaited.push_back(is_due && member);
  if (const std::optional<uint32_t> position =
          latecomers_.pass(elapsed, awaited, *plan_.marks, *plan_.board))
    events_.emplace_back(RankFailed{Ending::Kind::kStuck, *position, Ending::kHungStatus});
}

void InPlace::look_for_spare(Time now) {
  if (!machine_.awaits_spare() || now < look_for_spare_at_) return;
  look_for_spare_at_ = now + kTickInterval;
  if (const Result<admin::Status> status =
          admin::call(plan_.dir, admin::GetStatus{}, kTickInterval))
    machine_.await_spare(now, plan_.frozen_limit, status->spares > 0);
}

void InPlace::look_for_dead_end(Time now) {
  if (job_.is_over() || now < next_look_) return;
  const View view = observer_->link->read_lease().view;
  if (!dead_ends_.is_near(view)) return;
  next_look_ = now + 3 * kTickInterval;
  const Result<admin::Status> status = admin::call(plan_.dir, admin::GetStatus{}, kTickInterval);
  const LeaseReading since = observer_->link->read_lease();
  read_log();
  if (!status || since.index < status->applied) return;
  if (const std::optional<End> end = dead_ends_.judge(now, since.view, *status)) {
    next_look_ = kNever;
    end_world(*end);
  }
}

void InPlace::leave_for(uint32_t number) {
  const pset_options options{
      .directory = plan_.dir.c_str(), .rank = number, .role = PSET_ROLE_LAYOUT};
  pset_process* process = nullptr;
  pset_request* request = nullptr;
  if (pset_attach_start(&options, PSET_FOREVER, &process, &request) == PSET_OK) {
    proxies_.push_back({ProcessHandle(process), RequestHandle(request)});
  } else {
    events_.emplace_back(Unfit{pset_error_message()});
  }
}

bool InPlace::serve(Proxy& proxy) {
  pset_status status = PSET_OK;
  do {
    OwnedResult result;
    status = advance(proxy.request, result, [&](pset_request** out) {
      return pset_leave_start(proxy.process.get(), PSET_FOREVER, out);
    });
  } while (status == PSET_OK && !std::exchange(proxy.attached, true));
  if (is_passing(status)) return false;
  if (status != PSET_OK && status != PSET_ENDED) events_.emplace_back(Unfit{pset_error_message()});
  return true;
}

std::map<size_t, std::string> InPlace::spare_leavers() { return machine_.spare_leavers(); }

Lease InPlace::lease() {
  const LeaseReading reading = observer_->link->read_lease();
  read_log();  // the node keeps its lease after its ranks are put out
  const Lease lease = lease_.follow(current_time(), *observer_, reading, *plan_.board);
  leased_until_ = lease.until;
  return lease;
}

bool InPlace::may_shrink() const {
  return std::ranges::any_of(observer_->link->read_lease().view.sets(), [](const SetPointer& set) {
    return set->repair == PSET_REPAIR_SHRINK;
  });
}

// The log ousts the ranks only after their exit, and a surrender covers no later entry.
void InPlace::leave() {
  const Time deadline = current_time() + std::chrono::seconds(1);
  while (lease().until > current_time() && machine_.has_members() && current_time() < deadline)
    std::this_thread::sleep_for(kTickInterval / 20);
  lease_.finish(*observer_);
}

// The machine turns the Confirmed into an eviction, if the log has one.
bool InPlace::is_current(const pset_view& /*latest*/) { return true; }

void InPlace::arrive(const Ending& ending) { machine_.arrive(current_time(), ending); }

void InPlace::ask_for_block() {
  if (!wants_block_) return;
  OwnedResult result;
  const pset_status status = advance(reserving_, result, [&](pset_request** out) {
    return submit_start(observer_.get(), reserve_, out);
  });
  wants_block_ = is_passing(status);
  if (!wants_block_ && status != PSET_OK && status != PSET_ENDED) {
    events_.emplace_back(Unfit{pset_error_message()});
  }
}

void InPlace::read_log() {
  for (const Change& change : observer_->link->take_changes()) {
    machine_.learn(current_time(), change, reserve_ ? reserve_->request.id : RequestId());
    lease_.learn(change);
    dead_ends_.learn(current_time(), change);
  }
}

void InPlace::follow(const pset_view& view) {
  read_log();
  const SetHandle set = set_in(view, plan_.set);
  machine_.find_seats(
      [&](ProcessId id) -> std::optional<InPlaceMachine::Seat> {
        const int64_t rank = set ? pset_set_rank(set.get(), id.value) : -1;
        if (rank < 0) return std::nullopt;
        return {{static_cast<uint32_t>(rank), places_of(view, id.value, plan_.set)}};
      },
      set&& pset_set_size(set.get()) > 0 && pset_set_vacancies(set.get()) == 0);
  if (!set || std::exchange(version_, pset_set_version(set.get())) == pset_set_version(set.get()))
    return;
  unmet_.reset();
  if (pset_set_vacancies(set.get()) != 0 || !machine_.has_members()) return;
  const pset_result version{.view = const_cast<pset_view*>(&view), .set = set.get()};
  if (Result<Met> met = read_meeting(plan_, *observer_, version, machine_.ids());
      met && !met->world.local.empty()) {
    unmet_ = std::move(met->world);
  }
}

std::optional<World> InPlace::take_rebuilt_world() {
  const WorldState& logged = supervision_.notice().world;
  if (!unmet_ || unmet_->set != logged.set || !machine_.has_members()) return std::nullopt;
  unmet_->restarts = logged.restarts;
  unmet_->is_last_chance = machine_.is_last_chance();
  return std::exchange(unmet_, std::nullopt);
}

std::vector<Event> InPlace::interpret(Event event) {
  machine_.take(std::move(event));
  std::vector<Event> events;
  for (InPlaceMachine::Effect& effect : machine_.take_effects()) {
    std::visit(
        Overloaded{
            [&](Event& passed) { events.push_back(std::move(passed)); },
            [&](InPlaceMachine::AskForBlock& ask) {
              reserve_ = std::make_shared<Submission>(Reserve{{plan_.first_rank, plan_.slots},
                                                              std::move(ask.report),
                                                              {plan_.set, plan_.keep.has_value()}});
              reserving_.reset();
              wants_block_ = true;
              ask_for_block();
            },
            [&](InPlaceMachine::StartBlock& block) { events.push_back(start(block.numbers)); },
            [&](EndJob& job) { end_world(job.end); },
            [&](InPlaceMachine::Loss& loss) { supervision_.note_loss(loss.end); },
            [&](InPlaceMachine::LeaveFor rank) { leave_for(rank.number); },
            [&](Say& say) { output_.say(say.text); },
        },
        effect);
  }
  // Or the job could be concluded with 0 while a rank that has left can still fail.
  const bool writes_results = machine_.has_leavers() || has_leavers_();
  supervision_.set_stake(writes_results ? Stake::kResults : Stake::kMembers);
  return events;
}

Event InPlace::start(const std::vector<uint32_t>& numbers) {
  World block{.set = {plan_.set},
              .stamp = pset_job(observer_.get()),
              .in_place = {{declared_size(plan_.layout_ranks), plan_.dir}}};
  if (numbers.back() >= block.size()) {
    return Unfit{fmt::format("the job has used all of its {} MPI rank numbers", block.size())};
  }
  for (const uint32_t number : numbers) {
    const auto slot = static_cast<uint32_t>(block.local.size());
    std::construct_at(&plan_.board->ranks[slot]);
    block.local.push_back(
        {.rank = number, .slot = slot, .cpus = plan_.binder.cpus_for(slot, numbers.size())});
  }
  latecomers_.note_progress();
  return Met{std::move(block)};
}

}  // namespace pset::launch
