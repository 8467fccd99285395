#include "daemon/status.hpp"

#include <algorithm>

#include "directory/family.hpp"
#include "directory/wholeness.hpp"

namespace pset {
namespace {

void add_agreement(admin::Status& status, NodeStatus node) {
  status.job = node.job;
  status.self = node.self;
  status.good_standing = node.good_standing;
  status.in_touch = node.in_touch;
  status.coordinator = node.coordinator;
  status.term = node.term;
  status.last = node.last;
  status.commit = node.commit;
  status.applied = node.applied;
  status.children = node.children;
  status.late = std::move(node.late);
  status.stuck = std::move(node.stuck);
  status.may_wake = std::ranges::any_of(status.stuck, [](const StuckMeeting& one) {
    return one.is_standstill() && one.meeting != 0;
  });
  status.standstill = std::erase_if(status.stuck, std::mem_fn(&StuckMeeting::is_standstill)) != 0;
  status.answering = node.answering;
  status.standing = node.standing;
  status.readable = node.readable;
  status.awaited = std::move(node.awaited);
  status.voteless = std::move(node.voteless);
  status.elections_won = node.elections_won;
  status.joining = node.joining;
  status.diskless = node.diskless;
  status.arp_waits = std::move(node.arp_waits);
}

std::optional<Address> keeper_on(NodeId node, const Directory& directory) {
  const auto found = directory.keepers().find(node);
  return found == directory.keepers().end() ? std::nullopt : std::optional(found->second);
}

bool has_launched_process(NodeId node, const Directory& directory) {
  static const Family launchers = family_named(kLaunchersFamily);
  return std::ranges::any_of(directory.live_processes_on(node), [&](ProcessId process) {
    return directory.family_of(process) == launchers || directory.is_in_block(process);
  });
}

// A flush has a tar file for each node, so most callers are spared that list.
WorldRecord copy_of(const WorldRecord& record, const admin::GetStatus& asked) {
  WorldRecord copy = record;
  if (copy.flush.open && !asked.tar_files) copy.flush.open->files.clear();
  return copy;
}

// A world that does not run may be on no node, and so nobody may be following its flushes.
bool needs_a_launcher(const WorldRecord& world, const Directory& directory) {
  const FlushState& flush = world.flush;
  return flush.owes() && (world.end || directory.ended() ||
                          (!world.state.current && (flush.open || flush.must_flush_rejection())));
}

void add_worlds(admin::Status& status, const Directory& directory, const admin::GetStatus& asked) {
  status.declares_worlds = directory.declares_worlds();
  const WorldRecord* named = directory.world(asked.world);
  for (const auto& [name, record] : directory.worlds()) {
    if (asked.worlds || &record == named) status.worlds.push_back(copy_of(record, asked));
    if (needs_a_launcher(record, directory)) status.owed_flushes.push_back(name);
  }
  WorldRecord one = copy_of(named != nullptr ? *named : directory.only_world(), asked);
  status.input = one.input;
  status.in_memory = std::move(one.in_memory);
  status.flush = std::move(one.flush);
  status.world = std::move(one.state);
  status.checkpoint = one.checkpoint;
  status.on_disk = one.on_disk;
}

void add_directory(admin::Status& status, const Directory& directory) {
  status.epoch = directory.view().epoch();
  status.live = directory.live_count();
  status.spares = directory.spare_count();
  status.held = directory.held();
  if (status.self) status.keeper = keeper_on(*status.self, directory);
  if (!directory.layout().sets.empty()) {
    admin::SlotsBefore& before = status.slots_before.emplace();
    for (const auto& [node, count] : directory.slot_counts()) {
      before.own_are_known = node == status.self;
      if (node >= status.self) break;
      ++before.nodes;
      before.slots += count;
    }
  }
  status.drained = directory.drained();
  status.ended = directory.concluded();
  if (!status.ended) status.ending = directory.ended();
  status.supervised = directory.job_status().awaited();
  status.supervised.for_each([&](NodeId awaited) {
    if (directory.job_status().stake_of(awaited) == Stake::kResults)
      status.has_results_at_stake = true;
  });
  directory.view().for_each([&](const SetPointer& set) {
    if (set->parents.empty()) status.vacant_ranks += set->members.vacancies();
    if (is_emptied(*set, directory)) status.emptied.push_back(set->id.name);
  });
  std::ranges::sort(status.emptied);
}

std::vector<admin::Seat> list_seats(const Roster& roster, const Directory& directory) {
  std::vector<admin::Seat> seats;
  std::map<Address, size_t> keeping;  // the last seat with a keeper, by its daemon's address
  for (NodeId node; node.value < roster.seats(); node = node.next()) {
    std::optional<Address> keeper = keeper_on(node, directory);
    // A launcher outlives its node's seat, and declares itself only once.
    const Address address = roster.host(node).address;
    if (const auto earlier = keeping.find(address); earlier != keeping.end()) {
      if (!keeper) keeper = seats[earlier->second].keeper;
      seats[earlier->second].keeper.reset();
      seats[earlier->second].launched = false;
    }
    if (keeper) keeping[address] = seats.size();
    seats.push_back({.host = roster.host(node),
                     .retired = !roster.voters().test(node),
                     .processes = directory.processes().live_count_on(node),
                     .keeper = keeper,
                     .launched = keeper && has_launched_process(node, directory)});
  }
  return seats;
}

}  // namespace

void add_node_status(admin::Status& status, const Node& node, Time now,
                     const admin::GetStatus& asked) {
  add_agreement(status, node.status(now));
  add_directory(status, node.directory());
  add_worlds(status, node.directory(), asked);
  status.deserted = status.standstill && !has_members(node.directory().view());
  status.hindrance = hindrance_of(node.directory(), status.stuck, status.deserted);
  status.settings = node.settings();
  status.roster_size = node.roster().voters().count();
  status.seats = node.roster().seats();
  // The last count may be from before a retirement.
  status.late = status.late & node.roster().voters();
  // One that has retired itself has no seat to sign its last word with.
  if (status.coordinator && status.coordinator->value >= status.seats) status.coordinator.reset();
  status.drained = status.drained & node.roster().voters();
  status.supervised = status.supervised & node.roster().voters();
  status.absent = node.roster().absent();
  if (!asked.roster) return;
  status.roster = list_seats(node.roster(), node.directory());
  // Unless the job is held, a late node soon answers or loses its spares.
  const auto wall_time = std::chrono::system_clock::now().time_since_epoch();
  status.reserves = survey_reserves(node.directory(), std::chrono::floor<Duration>(wall_time),
                                    status.held ? status.late : Bitmap());
}

admin::Entries entries_after(Node& node, Index after) {
  constexpr size_t kMostBytes = 256 << 10;
  admin::Entries found{node.job()};
  for (size_t bytes = 0; bytes < kMostBytes && after < node.applied();) {
    Result<IndexedEntry> next = node.entry_after(after);
    if (!next) break;
    after = next->index;
    bytes += weight_of(*next->entry);
    found.entries.push_back(*std::move(next));
  }
  return found;
}

}  // namespace pset
