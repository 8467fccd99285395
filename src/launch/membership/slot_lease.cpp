#include "launch/membership/slot_lease.hpp"

#include "client/handles.hpp"
#include "directory/wholeness.hpp"

namespace pset::launch {
namespace {

// A surrender that fails is not repeated: the others then wait for the lease's end.
constexpr int64_t kSurrenderPatienceMs = 1000;

}  // namespace

Time extend_lease(Time until, const LeaseReading& reading) {
  if (reading.last) return kNever;
  return reading.index >= reading.lease.index ? std::max(until, reading.lease.until) : until;
}

void Surrenders::send(pset_process& observer, const Surrender& surrender) {
  request_.reset(new pset_request{
      .process = observer,
      .call =
          observer.link->start(*observer.member, SurrenderCall{surrender}, kSurrenderPatienceMs)});
}

void Surrenders::serve() {
  if (request_ && pset_test(request_.get(), nullptr) != PSET_PENDING)
    std::ignore = request_.release();
}

void Surrenders::finish() {
  if (request_) pset_finish(request_.release(), nullptr);
}

void WorldLease::begin(pset_process& observer, const pset_set& set,
                       const std::vector<uint32_t>& slot_ids) {
  observer_ = &observer;
  set_ = set.set;
  meetings_ = pset_set_meetings(&set);
  followed_ = set_->id.version;
  ranks_gone_ = has_lost_slot_ = owes_surrender_ = false;
  ledger_.note_seated(set_->id.name, set_->index);
  slots_.clear();
  for (const uint32_t id : slot_ids) {
    if (set_->members.rank_of(ProcessId(id))) slots_.emplace_back(id);
  }
  pset_member_info slot{};
  const bool known = !slots_.empty() && pset_describe(&observer, slots_[0].value, &slot) == PSET_OK;
  seat_ = known ? std::optional(NodeId(slot.node)) : std::nullopt;
}

Lease WorldLease::read() {
  if (!set_) return {};
  const LeaseReading reading = observer_->link->read_lease();
  follow(reading.view);
  if (!ranks_gone_ && !has_lost_slot_) ledger_.note_seated(set_->id.name, reading.index);
  if (ranks_gone_ && std::exchange(owes_surrender_, false)) ledger_.owe(set_->index, reading.index);

  const Lease& lease = reading.lease;
  // A daemon that has moved to another address has a new seat, for whose lease nobody would wait.
  if (!has_ended_ && (lease.seat == seat_ || reading.last)) until_ = extend_lease(until_, reading);
  // One entry may end the world and the job, and then no runner waits to hear of the former.
  if (has_ended_ && reading.last && reading.view.all_meetings(set_->id.name) == meetings_)
    until_ = kNever;
  if (slots_.empty()) until_ = {};
  // A daemon that has restarted may have yet to apply the entries before this world.
  return {until_, lease.index >= set_->index ? lease.clear_at : kNever, lease.index, lease.seat,
          lease.has_unfenced};
}

void WorldLease::follow(const View& view) {
  const SetPointer newest = view.find(set_->id.name);
  // The ranks keep what is left of their lease, until the runner knows whether theirs was the last
  // attempt. The end may have ousted them.
  if (is_declared_ && has_world_ended(view, set_->id.name)) {
    if (!std::exchange(has_ended_, true)) has_lost_slot_ = owes_surrender_ = true;
    ledger_.note_ended(set_->id.name);
    return;
  }
  if (!newest || std::exchange(followed_, newest->id.version) != newest->id.version) {
    const auto is_ousted = [&](ProcessId slot) {
      return !newest || !newest->members.rank_of(slot);
    };
    if (std::erase_if(slots_, is_ousted) > 0) has_lost_slot_ = owes_surrender_ = true;
  }
  // A launcher that has slept may find its slots put back, after a world that ran without them.
  if (followed_ != set_->id.version && view.all_meetings(set_->id.name) != meetings_) {
    slots_.clear();
    has_lost_slot_ = true;
  }
}

void WorldLease::note_ranks_gone() {
  if (!set_) return;
  ranks_gone_ = true;
  ledger_.note_ranks_gone(set_->id.name);
  std::ignore = read();
}

}  // namespace pset::launch
