#include "node/node.hpp"

#include "node/machine.hpp"

namespace pset {

Node::Node(NodeConfig config, const Recovered& recovered, LogReader& disk, Time now)
    : machine_(std::make_unique<Machine>(std::move(config), recovered, disk, now)) {}

Node::~Node() = default;

void Node::receive(Time now, Address from, const Message& message) {
  machine_->receive(machine_->enter(now), from, message);
}

void Node::arriving(Time now, Address from, Topic topic) {
  machine_->arriving(machine_->enter(now), from, topic);
}

void Node::overran(Duration length) { machine_->overran(length); }

void Node::link_lost(Time now, Address peer) { machine_->link_lost(machine_->enter(now), peer); }

// A refusal is as good as silence: the daemon is gone, though it may come back.
void Node::probed(Time now, Address peer, Probed answer) {
  const Time running = machine_->enter(now);
  if (answer == Probed::kListening) {
    machine_->lookout_.accepted(running, peer);
    machine_->keepalive_.accepted(peer);
  }
  if (answer == Probed::kRefused) machine_->lookout_.refused(running, peer);
  if (answer == Probed::kUnsent) machine_->lookout_.failed_to_probe(peer);
}

void Node::side_news(Time now, Address peer, SideNews news) {
  machine_->lookout_.side_news(machine_->enter(now), peer, news);
}

void Node::flapped(Time now, Address peer, Duration ago) {
  machine_->lookout_.flapped(machine_->enter(now), peer, ago);
}

void Node::link_open(Time now, Address peer, Duration acknowledged, Duration sent,
                     Duration overdue) {
  const Time running = machine_->enter(now);
  machine_->lookout_.link_open(running, peer, running - acknowledged, running - sent, overdue);
}

void Node::write_finished(Time /*now*/) { machine_->log_.write_finished(); }

void Node::write_failed(Time now, Index intact) {
  machine_->log_.write_failed(machine_->enter(now), intact);
}

void Node::compacted(Result<Compaction> done) { machine_->compactor_.finish(std::move(done)); }

std::optional<Write> Node::last_write(Time now) {
  return machine_->log_.take_last_write(machine_->enter(now));
}

Spell Node::spell() const { return self() ? machine_->upstream_.spell() : Spell(); }

// A request's base must be in this term, or else the coordinator may take it for a repeat.
bool Node::can_submit(const Request& request) const {
  const Upstream& upstream = machine_->upstream_;
  // The process's first check would say that it is out of touch, and roll the job back.
  const bool unproven = machine_->freshness_.until(machine_->clock_.real()) == Time();
  if (unproven && std::holds_alternative<Attach>(request.action)) return false;
  return self() && machine_->in_touch() && upstream.has_room_for(request) &&
         machine_->log_.position(applied()).term >= upstream.term();
}

void Node::submit(Time now, Request request) {
  const auto seat = self();
  if (!seat) return;
  request.node = *seat;
  Upward upward;
  upward.requests.push_back(std::move(request));
  machine_->upstream_.add(machine_->enter(now), std::move(upward));
}

void Node::arrive(Time now, Arrival arrival) {
  constexpr uint32_t kSmallSet = 64;
  const SetPointer set = directory().view().find(arrival.set.name);
  Upward upward{.urgent = set && set->members.size() <= kSmallSet};
  upward.arrivals.push_back(std::move(arrival));
  machine_->upstream_.add(machine_->enter(now), std::move(upward));
}

void Node::report(Time now, const Death& death) {
  machine_->upstream_.add(machine_->enter(now), {.deaths = {death}});
}

void Node::hurry(Time now, Index entry) {
  machine_->upstream_.add(machine_->enter(now), {.hurry = entry});
}

Ticket Node::ask_latest(Time now, bool patient) {
  return machine_->upstream_.ask(machine_->enter(now), patient);
}

void Node::await_processes(bool any) {
  machine_->enrolment_.await_processes(any);
  machine_->relay_.note_processes(any);
}

void Node::ask_to_stop() { machine_->voter_.ask_to_stop(); }

bool Node::may_stop() const {
  const auto seat = self();
  return !seat || machine_->bulletin_.may_stop.test(*seat);
}

Result<> Node::init(Time now, const Genesis& genesis, const Layout& layout, Duration patience) {
  machine_->enter(now);
  return machine_->init(genesis, layout, patience);
}

void Node::cancel_init() {
  if (machine_->founding_) machine_->founding_->cancel();
}

void Node::retire(Time now, const std::vector<NodeId>& nodes, bool forced) {
  machine_->upstream_.add(machine_->enter(now), {.roster = {.retire = {{nodes, forced}}}});
}

void Node::told_dead(Time now, const Bitmap& nodes) {
  machine_->told_dead(machine_->enter(now), nodes);
}

void Node::force_recovery(Time now) { machine_->force_recovery(machine_->enter(now)); }

Effects Node::flush(Time now) { return machine_->flush(machine_->enter(now)); }

Time Node::deadline() const { return machine_->clock_.due(); }

Memory Node::hot_memory() const { return memory_of(*machine_); }

const Directory& Node::directory() const { return machine_->applier_.directory(); }

Index Node::applied() const { return machine_->applier_.index(); }

const Alarm* Node::alarm() const {
  const Alarm* alarm = machine_->upstream_.alarm();
  return alarm && alarm->entry == applied().next() ? alarm : nullptr;
}

bool Node::voteless() const { return machine_->log_.voteless(); }
bool Node::lacks_history() const { return machine_->log_.lacks_history(); }
bool Node::is_replaying() const { return machine_->applier_.behind(); }

Result<EntryPointer> Node::entry(Index index) {
  if (index > applied()) return fail(PSET_NOT_YET, "entry {} is not applied yet", index.value);
  if (index == Index()) return fail(PSET_NOT_FOUND, "entries count from 1");
  const Result<IndexedEntry> found = machine_->log_.recall_or_borrow(index.previous(), index);
  machine_->hasten_borrowing();
  return only_at(index, found);
}

Result<IndexedEntry> Node::entry_after(Index after) {
  Result<IndexedEntry> next = machine_->log_.recall_or_borrow(after, applied());
  machine_->hasten_borrowing();
  if (after < applied() && (!next || next->index <= applied())) return next;
  return fail(PSET_NOT_FOUND, "no entry after {} is applied yet", after.value);
}

Result<SetPointer> Node::history(const SetName& set) {
  Result<SetPointer> found = machine_->applier_.history(set);
  machine_->hasten_borrowing();
  return found;
}

Term Node::term_at(Index index) const { return machine_->log_.position(index).term; }

const Roster& Node::roster() const { return machine_->log_.membership().committed(); }

const Settings& Node::settings() const { return machine_->patience_.settings(); }

JobId Node::job() const { return machine_->log_.genesis().job; }

std::optional<NodeId> Node::self() const {
  const Membership& membership = machine_->log_.membership();
  return job() == JobId() || membership.seat_is_new() ? std::nullopt : membership.self();
}

Incarnation Node::incarnation() const { return machine_->log_.membership().incarnation(); }

bool Node::is_own(NodeId seat) const {
  return seat.value < roster().seats() && roster().host(seat).address == machine_->self_.address;
}

bool Node::in_touch(Time now) const { return machine_->in_touch(now); }

Time Node::in_touch_until(Time now) const { return machine_->freshness_.until(now); }

Lease Node::lease() const {
  return {machine_->lease_.until(), machine_->ousted_.clear_at(), applied(),
          self().value_or(NodeId(kMaxNodes)), !directory().unfenced().empty()};
}

const std::vector<StuckMeeting>& Node::stuck_meetings() const { return machine_->bulletin_.stuck; }

Duration Node::backlog() const {
  return machine_->in_touch() ? machine_->bulletin_.backlog : Duration();
}

Duration Node::clock_offset() const { return machine_->wall_offset_ - machine_->clock_lead_.get(); }

NodeStatus Node::status(Time now) const { return machine_->status(now); }

}  // namespace pset
