#include "launch/membership/slot_pool.hpp"

#include "client/handles.hpp"
#include "client/options.hpp"

namespace pset::launch {
namespace {

// A launcher's first slot has this for its contact, and then the name of its set.
constexpr std::string_view kContactPrefix = "pset launch --set ";

// A process that follows no set is woken for all. Slots of many worlds follow this one, which need
// not exist, and come to follow each set that they meet on.
constexpr const char* kNoSet = "pset.launch";

// No rank needs this family.
constexpr const char* kLeavingFamily = "pset launch, leaving";

}  // namespace

Result<> SlotPool::open() {
  const pset_view* first = job_.last_view();
  settled_ = plan_.many_worlds || (first != nullptr && first->view->all_meetings(plan_.set) > 0);
  if (Result<> alone = check_only_world(0); !alone) return alone;
  // A launcher whose loop is blocked must lose its slots, or every meeting would wait for it.
  pset_options options{
      .directory = plan_.dir.c_str(), .role = PSET_ROLE_LAYOUT, .manual_heartbeat = 1};
  pset_process* process = nullptr;
  pset_request* request = nullptr;
  pset_status status = PSET_OK;
  const std::string contact = std::string(kContactPrefix) + plan_.set;
  const char* followed = plan_.many_worlds ? kNoSet : plan_.set.c_str();
  pset_use_family(kLaunchersFamily);
  for (uint32_t slot = 0; slot < plan_.slots && status == PSET_OK; ++slot) {
    options.rank = int64_t{plan_.first_rank} + slot;
    options.contact = slot == 0 && !plan_.many_worlds ? contact.c_str() : nullptr;
    status = pset_attach_start(&options, PSET_FOREVER, &process, &request);
    if (status != PSET_OK) break;
    slots_.push_back({ProcessHandle(process), RequestHandle(request), Step::kAttach, plan_.set});
    status = pset_follow(process, followed);
  }
  if (status == PSET_OK) status = pset_follow(job_.process().get(), followed);
  if (status != PSET_OK) return fail(status, "{}", pset_error_message());
  return {};
}

void SlotPool::serve() {
  if (plan_.many_worlds && !job_.is_over()) view_ = job_.process()->link->read_lease().view;
  for (Slot& slot : slots_) {
    // Its world has ended, or has moved to other slots.
    const bool is_bound = slot.step != Step::kLent && !slot.world.empty();
    if (plan_.many_worlds && is_bound && !is_in(slot.world, slot)) make_spare(slot, Step::kRebuild);
    if (!job_.is_over() && (admitted_ || &slot == slots_.data())) serve(slot);
  }
}

bool SlotPool::claim(const std::string& world) {
  const bool has_met = view_.all_meetings(world) > 0;
  bool has_any = false;
  for (Slot& slot : slots_) {
    if (!is_in(world, slot)) continue;
    has_any = true;
    if (has_met || slot.step != Step::kRebuild || !slot.world.empty()) continue;
    slot.request.reset();
    slot.world = world;
    serve(slot);
  }
  return has_any;
}

bool SlotPool::is_in(const std::string& world, const Slot& slot) const {
  const SetPointer set = view_.find(world);
  return set && set->members.rank_of(ProcessId(pset_id(slot.process.get())));
}

void SlotPool::make_spare(Slot& slot, Step step) const {
  slot.request.reset();
  slot = {.process = std::move(slot.process), .step = step, .world = plan_.set};
}

void SlotPool::show_life() {
  for (const Slot& slot : slots_) pset_heartbeat(slot.process.get());
}

// The first world to finish would end the job under the others, so a job has one: that of the first
// launcher in the log. A launcher looks for another set's before it attaches, and again after,
// since two may come at once. Once launchers have met, the matter is settled.
Result<> SlotPool::check_only_world(uint32_t own_id) const {
  if (settled_) return {};
  std::optional<std::string> first;
  for (uint32_t id = 1; !first || first == plan_.set;) {
    const MemberRun run = job_.process()->link->describe_run(ProcessId(id));
    id += run.count;
    // The layout's ranks have their ids whenever they come, and spares' follow.
    if (!run.first && id - 1 > std::max(own_id, plan_.layout_ranks)) return {};
    if (run.first) first = set_claimed_by(run.first->contact);
  }
  // Ids don't tell who came first. If the disk can't either, the other one may have gone ahead.
  for (const std::string& contact : plan_.contacts_in_order()) {
    const std::optional<std::string> set = set_claimed_by(contact);
    if (set == plan_.set) return {};
    if (!set) continue;
    first = set;
    break;
  }
  return fail(PSET_BAD_ARGUMENT,
              "this job's launchers run {}, and a job has one world; to run {} too, launch a union "
              "of both with --program",
              *first, plan_.set);
}

// Nothing if it is no launcher's, or names a set that has never existed: that is a misspelling.
std::optional<std::string> SlotPool::set_claimed_by(std::string_view contact) const {
  if (!contact.starts_with(kContactPrefix)) return std::nullopt;
  const std::string set(contact.substr(kContactPrefix.size()));
  OwnedResult first;
  const bool real = set == plan_.set || std::ranges::count(plan_.layout_sets, set) > 0 ||
                    pset_history(job_.process().get(), set.c_str(), 1, 0, &first) != PSET_NOT_FOUND;
  return real ? std::optional(set) : std::nullopt;
}

std::optional<SlotPool::Meeting> SlotPool::take_meeting(const std::string& world,
                                                        Epoch not_before) {
  Meeting meeting;
  for (Slot& slot : slots_) {
    if (meeting.result || slot.step != Step::kMet || slot.world != world) continue;
    std::unique_ptr<OwnedResult> result = std::move(slot.meeting);
    // It held while earlier ranks were slow to go, and another slot has brought a later one.
    if (result->set->set->epoch < not_before) {
      slot.step = Step::kRebuild;
      serve(slot);
      continue;
    }
    meeting.result = std::move(result);
    slot.step = Step::kLent;
    job_.speak_through(slot.process.get());
  }
  if (!meeting.result) return std::nullopt;
  for (Slot& slot : slots_) {
    meeting.slot_ids.push_back(pset_id(slot.process.get()));
    if (pset_set_rank(meeting.result->set, meeting.slot_ids.back()) >= 0) lend(slot, world);
  }
  running_.insert(world);
  return meeting;
}

// The meeting has held for all of our members at once.
void SlotPool::lend(Slot& slot, const std::string& world) {
  // A newer version has taken this slot away, and will end the attempt before any rank starts.
  const SetPointer latest = job_.process()->link->read_lease().view.find(world);
  const bool is_member = latest && latest->members.rank_of(ProcessId(pset_id(slot.process.get())));
  if (slot.world != world && (!slot.world.empty() || !is_member)) return;
  OwnedResult same;
  const auto collect = [&] {
    return advance(slot.request, same, [&](pset_request** out) { return start(slot, out); });
  };
  // A call that had given up on the daemon is made again.
  const bool has_met = slot.step >= Step::kMet || collect() == PSET_OK || collect() == PSET_OK;
  PSET_ASSERT(has_met || plan_.many_worlds);
  slot.request.reset();
  slot.world = world;
  slot.step = Step::kLent;
  slot.meeting.reset();
}

std::vector<pset_process*> SlotPool::lent_to(const std::string& world) const {
  std::vector<pset_process*> lent;
  for (const Slot& slot : slots_) {
    if (slot.step == Step::kLent && slot.world == world) lent.push_back(slot.process.get());
  }
  return lent;
}

void SlotPool::arrive(const std::string& world, const pset_set& set, const Ending& ending) {
  running_.erase(world);
  for (Slot& slot : slots_) {
    if (slot.step != Step::kLent || slot.world != world) continue;
    slot.step = ending.kind == Ending::Kind::kFinished ? Step::kFinish : Step::kRebuild;
    slot.ending = ending;
    slot.last = set.set->id.version;
    slot.finished.reset(new pset_set{set.set, set.provenance, set.history, set.past});
  }
}

void SlotPool::surrender() {
  surrenders_.serve();
  if (surrenders_.is_out()) return;
  if (const std::optional<Surrender> due = ledger_.take()) surrenders_.send(*job_.process(), *due);
}

void SlotPool::withdraw_all_but(const std::set<std::string>& worlds) {
  const Family leaving = family_named(kLeavingFamily);
  for (Slot& slot : slots_) {
    if (slot.step < Step::kRebuild || (slot.step == Step::kLent && worlds.contains(slot.world)))
      continue;
    if (std::exchange(slot.process->member->attachment->options.family, leaving) != leaving)
      make_spare(slot, Step::kRejoin);
  }
}

// pset_leave alone would leave a slot's rank vacant for good, and a mere exit is a crash. So each
// first gives way to a spare, by coming back in a family that no rank needs.
bool SlotPool::leave() {
  if (job_.is_over() || job_.is_daemon_gone()) return false;
  // A node that can't be heard for the process timeout loses its slots anyway.
  const Duration patience =
      std::min(plan_.frozen_limit, std::max<Duration>(plan_.policy.grace, std::chrono::seconds(1)));
  const int64_t patience_ms = std::chrono::ceil<std::chrono::milliseconds>(patience).count();
  // Idle ones first, or they would be given the others' ranks.
  std::vector<pset_process*> going;
  for (Slot& slot : slots_) {
    if (slot.step < Step::kRebuild) continue;
    slot.request.reset();
    slot.process->member->attachment->options.family = family_named(kLeavingFamily);
    going.insert(slot.step >= Step::kMet ? going.end() : going.begin(), slot.process.get());
  }
  for (const auto call : {pset_rejoin_start, pset_leave_start}) {
    std::vector<pset_request*> requests(going.size());
    for (size_t at = 0; at < going.size(); ++at) call(going[at], patience_ms, &requests[at]);
    bool done = true;
    for (pset_request* request : requests) done = pset_finish(request, nullptr) == PSET_OK && done;
    if (!done) return false;
  }
  return true;
}

void SlotPool::finish_surrenders() {
  // One may be under way, and another be owed.
  surrenders_.finish();
  surrender();
  surrenders_.finish();
}

void SlotPool::detach() {
  job_.speak_through(nullptr);
  slots_.clear();
}

pset_status SlotPool::start(Slot& slot, pset_request** request) {
  pset_process* process = slot.process.get();
  process->member->attachment->order = slot.ending.order();
  switch (slot.step) {
    case Step::kRebuild:
      if (slot.world.empty()) {
        const CallId call = process->link->start(
            *process->member, RebuildCall{.prefix = "", .has_met = true}, PSET_FOREVER);
        *request = new pset_request{.process = *process, .call = call, .timeout_ms = PSET_FOREVER};
        return PSET_OK;
      }
      return pset_rebuild_start(process, slot.world.c_str(), slot.ending.pack(), slot.last.value,
                                PSET_FOREVER, request);
    case Step::kFinish:
      return pset_meet_start(process, slot.finished.get(), slot.ending.pack(), PSET_FOREVER,
                             request);
    default:
      return pset_rejoin_start(process, PSET_FOREVER, request);
  }
}

void SlotPool::serve(Slot& slot) {
  // While ranks run, a spare's meeting could only be of a world that follows theirs.
  while (slot.step < Step::kMet &&
         !(slot.step == Step::kRebuild && slot.request && running_.contains(slot.world))) {
    auto result = std::make_unique<OwnedResult>();
    const pset_status status =
        advance(slot.request, *result, [&](pset_request** out) { return start(slot, out); });
    const bool meeting = slot.step == Step::kRebuild || slot.step == Step::kFinish;
    if (status == PSET_OK && meeting) {
      slot.step = Step::kMet;
      slot.world = pset_set_name(result->set);
      slot.meeting = std::move(result);
    } else if (status == PSET_OK || status == PSET_SUPERSEDED) {
      slot.step = Step::kRebuild;
      if (std::exchange(admitted_, true)) continue;
      if (const Result<> alone = check_only_world(pset_id(slot.process.get())); !alone)
        return job_.give_up(Unfit{alone.error().message, 2});
    } else if (status == PSET_EVICTED && meeting) {
      make_spare(slot, Step::kRejoin);
    } else if (status == PSET_NOT_FOUND && meeting && plan_.many_worlds) {
      return make_spare(slot, Step::kRebuild);
    } else {
      return job_.report_failure(status, *result);
    }
  }
}

}  // namespace pset::launch
