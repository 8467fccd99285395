#include "launch/membership/slot_pool.hpp"

#include <sys/mman.h>

#include "base/duration.hpp"
#include "client/handles.hpp"
#include "client/options.hpp"
#include "launch/membership/read_world.hpp"

namespace pset::launch {
namespace {

// A launcher's first slot has this for its contact, and then the name of its set.
constexpr std::string_view kContactPrefix = "pset launch --set ";

}  // namespace

Result<> Slots::begin(const pset_view* first) {
  settled_ = first != nullptr && first->view->all_meetings(plan_.set) > 0;
  if (Result<> alone = check_only_world(0); !alone) return alone;
  // A launcher whose loop is blocked must lose its slots, or every meeting would wait for it.
  pset_options options{
      .directory = plan_.dir.c_str(), .role = PSET_ROLE_LAYOUT, .manual_heartbeat = 1};
  pset_process* process = nullptr;
  pset_request* request = nullptr;
  pset_status status = PSET_OK;
  const std::string contact = std::string(kContactPrefix) + plan_.set;
  pset_use_family(kLaunchersFamily);
  for (uint32_t slot = 0; slot < plan_.slots && status == PSET_OK; ++slot) {
    options.rank = int64_t{plan_.first_rank} + slot;
    options.contact = slot == 0 ? contact.c_str() : nullptr;
    status = pset_attach_start(&options, PSET_FOREVER, &process, &request);
    if (status != PSET_OK) break;
    slots_.push_back({ProcessHandle(process), RequestHandle(request)});
    status = pset_follow(process, plan_.set.c_str());
  }
  if (status == PSET_OK) status = pset_follow(observer_.get(), plan_.set.c_str());
  if (status != PSET_OK) return fail(status, "{}", pset_error_message());
  return {};
}

void Slots::serve(Time now) {
  pset_acknowledge(observer_.get());
  if (over_) return;
  serve_observer(now);
  if (const std::optional<Checked> checked = running_ ? check() : std::nullopt) {
    serve_observer(now);  // a check does not tell the job's end from a new version
    if (!over_) events_.emplace_back(*checked);
  }
  for (Slot& slot : slots_) {
    if (!over_ && (admitted_ || &slot == slots_.data())) serve(slot);
  }
}

void Slots::show_life() {
  for (const Slot& slot : slots_) pset_heartbeat(slot.process.get());
}

// The first world to finish would end the job under the others, so a job has one: that of the first
// launcher in the log. A launcher looks for another set's before it attaches, and again after,
// since two may come at once. Once launchers have met, the matter is settled.
Result<> Slots::check_only_world(uint32_t own_id) const {
  if (settled_) return {};
  std::optional<std::string> first;
  for (uint32_t id = 1; !first || first == plan_.set;) {
    const MemberRun run = observer_->link->describe_run(ProcessId(id));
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
std::optional<std::string> Slots::set_claimed_by(std::string_view contact) const {
  if (!contact.starts_with(kContactPrefix)) return std::nullopt;
  const std::string set(contact.substr(kContactPrefix.size()));
  OwnedResult first;
  const bool real = set == plan_.set || std::ranges::count(plan_.layout_sets, set) > 0 ||
                    pset_history(observer_.get(), set.c_str(), 1, 0, &first) != PSET_NOT_FOUND;
  return real ? std::optional(set) : std::nullopt;
}

void Slots::arrive(const Ending& ending) {
  running_ = false;
  lease_.note_ranks_gone();
  for (Slot& slot : slots_) {
    if (slot.step != Step::kHold) continue;
    slot.step = ending.kind == Ending::Kind::kFinished ? Step::kFinish : Step::kRebuild;
    slot.ending = ending;
    slot.newer_than = pset_set_version(set_.get());
  }
}

// pset_leave alone would leave a slot's rank vacant for good, and a mere exit is a crash. So each
// first gives way to a spare, by coming back in a family that no rank needs.
void Slots::leave() {
  if (over_ || daemon_gone_) return;
  // A node that can't be heard for the process timeout loses its slots anyway.
  const Duration patience =
      std::min(plan_.frozen_limit, std::max<Duration>(plan_.policy.grace, std::chrono::seconds(1)));
  const int64_t patience_ms = std::chrono::ceil<std::chrono::milliseconds>(patience).count();
  // Idle ones first, or they would be given the others' ranks.
  std::vector<pset_process*> going;
  for (Slot& slot : slots_) {
    if (slot.step < Step::kRebuild) continue;
    slot.request.reset();
    slot.process->member->attachment->options.family = family_named("pset launch, leaving");
    going.insert(slot.step == Step::kHold ? going.end() : going.begin(), slot.process.get());
  }
  for (const auto call : {pset_rejoin_start, pset_leave_start}) {
    std::vector<pset_request*> requests(going.size());
    for (size_t at = 0; at < going.size(); ++at) call(going[at], patience_ms, &requests[at]);
    bool done = true;
    for (pset_request* request : requests) done = pset_finish(request, nullptr) == PSET_OK && done;
    if (!done) return;
  }
  lease_.finish();
}

pset_status Slots::start(Slot& slot, pset_request** request) {
  pset_process* process = slot.process.get();
  process->member->attachment->order = slot.ending.order();
  switch (slot.step) {
    case Step::kRebuild:
      return pset_rebuild_start(process, plan_.set.c_str(), slot.ending.pack(), slot.newer_than,
                                PSET_FOREVER, request);
    case Step::kFinish:
      return pset_meet_start(process, set_.get(), slot.ending.pack(), PSET_FOREVER, request);
    default:
      return pset_rejoin_start(process, PSET_FOREVER, request);
  }
}

void Slots::serve(Slot& slot) {
  // While ranks run, a spare's meeting could only be of a world that follows theirs.
  while (slot.step != Step::kHold && !(running_ && slot.step == Step::kRebuild && slot.request)) {
    OwnedResult result;
    const pset_status status =
        advance(slot.request, result, [&](pset_request** out) { return start(slot, out); });
    const bool meeting = slot.step == Step::kRebuild || slot.step == Step::kFinish;
    if (status == PSET_OK && meeting) {
      // It held while earlier ranks were slow to go, and another slot has brought a later one.
      if (set_ && pset_set_epoch(result.set) < pset_set_epoch(set_.get())) continue;
      slot.step = Step::kHold;
      speaker_ = slot.process.get();
      begin_world(result);
    } else if (status == PSET_OK || status == PSET_SUPERSEDED) {
      slot.step = Step::kRebuild;
      if (std::exchange(admitted_, true)) continue;
      if (const Result<> alone = check_only_world(pset_id(slot.process.get())); !alone) {
        over_ = true;
        events_.emplace_back(Unfit{alone.error().message, 2});
        return;
      }
    } else if (status == PSET_EVICTED && meeting) {
      slot = {.process = std::move(slot.process), .step = Step::kRejoin};
    } else {
      return report_failure(status, result);
    }
  }
}

void Slots::begin_world(pset_result& meeting) {
  std::vector<uint32_t> ids;
  for (Slot& slot : slots_) {
    ids.push_back(pset_id(slot.process.get()));
    if (slot.step == Step::kHold || pset_set_rank(meeting.set, ids.back()) < 0) continue;
    // It has held for all of our members at once. A call that had given up on the daemon is made
    // again.
    OwnedResult same;
    const auto collect = [&] {
      return advance(slot.request, same, [&](pset_request** out) { return start(slot, out); });
    };
    if (collect() != PSET_OK) PSET_ASSERT(collect() == PSET_OK);
    slot.step = Step::kHold;
  }
  running_ = true;
  lease_.begin(*observer_, *meeting.set, ids);
  world_file_ = Descriptor(memfd_create("pset-world", MFD_CLOEXEC));
  const pset_status saved = pset_world_save(&meeting, world_file_.get());
  if (saved != PSET_OK) return report_failure(saved, meeting);
  Result<Met> met = read_meeting(plan_, *observer_, meeting, ids);
  set_.reset(std::exchange(meeting.set, nullptr));
  if (met) {
    met->lost = name_lost_nodes(met->world);
    events_.emplace_back(std::move(*met));
  } else {
    end_job({2, met.error().message});
  }
}

// Only rank 0's launcher tells of a restart. It may have been a spare until now.
std::vector<std::string> Slots::name_lost_nodes(const World& world) const {
  const auto before = versions_.find(world.restarts - 1);
  if (!world.is_local(0) || before == versions_.end() || !before->second) return {};
  return name_nodes_only_in(plan_, *observer_, *before->second, *set_);
}

void Slots::follow(const pset_view& view) {
  latest_world_ = view.view->all_meetings(plan_.set) - view.view->meetings(plan_.set);
  versions_[latest_world_] = set_in(view, plan_.set);
  if (versions_.size() > 2) versions_.erase(versions_.begin());
  if (!lingering_ || !running_) return;
  pset_set* found = nullptr;
  pset_view_set(&view, plan_.set.c_str(), &found);
  SetHandle newest(found);
  if (newest && pset_set_version(found) <= pset_set_version(set_.get())) return;
  const auto is_awaited = [&](const Slot& slot) {
    return slot.step == Step::kHold && pset_set_rank(found, pset_id(slot.process.get())) >= 0;
  };
  if (newest && std::ranges::any_of(slots_, is_awaited)) {
    set_ = std::move(newest);
  } else if (pset_view_epoch(&view) > pset_set_epoch(set_.get())) {
    events_.emplace_back(Checked{PSET_STATE_EVICTED});
  }
}

// Never with pset_check, which may wait after a suspension: the ranks would run on meanwhile.
std::optional<Checked> Slots::check() {
  for (const Slot& slot : slots_) {
    if (slot.step != Step::kHold) continue;
    const pset_state state = check_at_once(*slot.process, *set_);
    if (state == PSET_STATE_UNCHANGED || (state == PSET_STATE_CHANGED && outlives_versions_))
      continue;
    return Checked{state, !slot.process->link->is_overtaken(set_->set->id)};
  }
  return std::nullopt;
}

// Ranks also need a lease, which they lose as soon as their slots are out of the set.
bool Slots::is_current(const pset_view& latest) {
  if (outlives_versions_) return running_;
  return running_ && pset_view_version(&latest, plan_.set.c_str()) == pset_set_version(set_.get());
}

}  // namespace pset::launch
