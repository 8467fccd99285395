#include "run/survey.hpp"

#include "rig/system.hpp"
#include "storage/stored_log.hpp"

namespace pset::drill {
namespace {

constexpr Duration kPatience = std::chrono::milliseconds(500);
constexpr Duration kPatienceAtGate = std::chrono::milliseconds(25);
constexpr size_t kMostAsked = 8;

}  // namespace

bool Survey::applies(Action action, uint32_t target) const {
  if (hits_processes(action)) {
    const Child& host = cluster_.host_of(target);
    return action == Action::kKillProcess ? host.alive : host.running();
  }
  const Child& daemon = cluster_.daemon(target);
  switch (action) {
    case Action::kRestart:
      return cluster_.has_joined(target) && !daemon.alive;
    case Action::kPauseNode:
      return daemon.running();
    case Action::kKillNode:
    case Action::kPowerOff:
      return daemon.alive || std::ranges::any_of(cluster_.hosts({target}), &Child::alive);
    default:
      return daemon.alive;
  }
}

// One that is frozen or cut off can't tell the board that it has been evicted.
bool Survey::is_member(uint32_t slot, uint32_t set) const {
  const Child& host = cluster_.host_of(slot);
  const bool informed = host.running() && std::ranges::binary_search(connected_, host.node);
  return board_.is_member(slot, set) && (informed || !host.alive);
}

bool Survey::is_relay(uint32_t node) const { return std::ranges::binary_search(relays_, node); }

std::optional<admin::Status> Survey::status(uint32_t node, bool with_roster) const {
  if (!cluster_.daemon(node).running()) return std::nullopt;
  // A daemon that comes to the gate waits for the drill, so the drill must not wait long for it.
  const Duration patience = disks_.syncs.is_closed() ? kPatienceAtGate : kPatience;
  for (Duration waited{}; waited < kPatience && !disks_.syncs.is_reached(); waited += patience) {
    auto reply = admin::call(folders_.node(node), admin::GetStatus{with_roster}, patience);
    if (reply) return std::move(*reply);
    if (reply.error().status != PSET_TIMED_OUT) break;
  }
  return std::nullopt;
}

std::vector<std::optional<admin::Status>> Survey::statuses(
    const std::vector<uint32_t>& nodes) const {
  std::vector<std::optional<admin::Status>> found(nodes.size());
  parallel_for(nodes.size(), [&](size_t index) { found[index] = status(nodes[index]); });
  return found;
}

void Survey::find_relays() {
  // The first survey after a fault may have seen the tree before it was mended.
  if (std::exchange(relays_as_of_, faults_.changes()) != faults_.changes()) relay_surveys_ = 0;
  if (++relay_surveys_ > 2) return;
  const std::vector<uint32_t> nodes = cluster_.running_nodes();
  const auto found = statuses(nodes);
  if (disks_.syncs.is_reached()) return;  // the survey was cut short
  relays_.clear();
  for (size_t index = 0; index < nodes.size(); ++index) {
    const auto& status = found[index];
    if (status && status->children > 0) relays_.push_back(nodes[index]);
  }
}

// Joiners get their seats in whatever order they are admitted.
std::optional<uint32_t> Survey::node_in_seat(uint32_t asked, NodeId seat) const {
  const Job& job = board_.script().job;
  if (seat.value < job.cluster.first_nodes()) return seat.value;
  const auto reply = status(asked, true);
  if (!reply || seat.value >= reply->roster.size()) return std::nullopt;
  for (uint32_t node = job.cluster.first_nodes(); node < job.all_nodes; ++node) {
    if (site_.address(node) == reply->roster[seat.value].host.address) return node;
  }
  return std::nullopt;
}

bool Survey::find_coordinator() {
  const std::optional<uint32_t> found = ask_for_coordinator();
  // If the gate has been reached, it was by the coordinator that we knew, unless an earlier strike
  // in this round has stopped it since.
  const bool stopped = coordinator_ && !cluster_.daemon(*coordinator_).running();
  if (!disks_.syncs.is_reached() || stopped) coordinator_ = found;
  disks_.coordinator = coordinator_.value_or(kMaxHosts);
  return coordinator_.has_value();
}

std::optional<uint32_t> Survey::ask_for_coordinator() {
  const std::vector<uint32_t>& nodes = connected_nodes();
  std::optional<uint32_t> lead = coordinator_;
  for (size_t asked = 0; asked < kMostAsked && !nodes.empty(); ++asked) {
    const bool follow = lead && std::ranges::binary_search(nodes, *lead);
    const uint32_t node = follow ? *lead : nodes[asked * nodes.size() / kMostAsked];
    const auto reply = status(node);
    lead = reply && reply->coordinator ? node_in_seat(node, *reply->coordinator) : std::nullopt;
    if (lead == node) return node;
  }
  return std::nullopt;
}

std::map<Epoch, RepairStages> Survey::logged_repairs() {
  std::map<Epoch, RepairStages> repairs;
  if (connected_nodes().empty()) return repairs;
  const auto log = StoredLog::open_read_only(folders_.node(connected_nodes().front()));
  if (!log) return repairs;
  for (auto next = (*log)->recall(Index()); next; next = (*log)->recall(next->index)) {
    for (const RepairStages& repair : decode_stages(next->entry->stages))
      repairs[repair.epoch] = repair;
  }
  return repairs;
}

const std::vector<uint32_t>& Survey::connected_nodes() {
  if (std::exchange(connected_as_of_, faults_.changes()) == faults_.changes()) return connected_;
  std::vector<const Fault*> in_force;
  for (const auto& [id, fault] : faults_.in_force()) in_force.push_back(&fault);
  const Situation situation(board_.script().job, in_force);
  const std::vector<bool> reach = situation.reaches_majority();
  connected_ = cluster_.running_nodes();
  if (std::ranges::count(reach, true) > 0) {
    std::erase_if(connected_, [&](uint32_t node) { return !reach[node]; });
  }
  return connected_;
}

std::vector<uint32_t> Survey::connected_slots() {
  std::vector<uint32_t> slots;
  for (const ChildPointer& host : cluster_.hosts(connected_nodes())) {
    if (host->running()) slots.insert(slots.end(), host->slots.begin(), host->slots.end());
  }
  return slots;
}

}  // namespace pset::drill
