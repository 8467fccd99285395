#include "sim/cluster.hpp"

#include "base/hash.hpp"
#include "directory/commit_rows.hpp"
#include "sim/violation.hpp"

namespace pset::sim {

Cluster::Cluster(uint64_t seed, const Shape& shape, std::ostream* trace)
    : shape_(shape),
      random_(seed),
      timeline_(trace),
      network_(random_, shape.latency),
      ledger_(!shape.giant) {
  while (size() < shape.nodes) first_hosts_.push_back(make_host(add_machine().machine()));
}

Host Cluster::make_host(Machine machine) const {
  const uint32_t per_rack = shape_.nodes_per_rack;
  return {address_of(machine), fmt::format("n{}", machine),
          per_rack == 0 ? "" : fmt::format("r{}", machine / per_rack)};
}

Daemon& Cluster::add_machine() {
  const Machine machine = size();
  return daemons_.emplace_back(*this, machine, make_host(machine));
}

bool Cluster::begin_init(Machine machine, const Layout& layout) {
  Daemon& founder = daemon(machine);
  PSET_ASSERT(founder.awake());
  const Genesis genesis{JobId(random_.next()), shape_.settings};
  Result<> begun;
  founder.post([&] { begun = founder.node().init(founder.now(), genesis, layout, 1s); });
  timeline_.trace(founder.name(), "pset init{}", begun ? "" : ": " + begun.error().message);
  return begun.has_value();
}

void Cluster::init(Machine machine, const Layout& layout) {
  require(begin_init(machine, layout), "init was refused");
  const Daemon& founder = daemon(machine);
  std::optional<Result<>> fate;
  // It takes up to three syncs in a row, each drawn up to twice the usual time.
  const Duration limit = std::max<Duration>(10s, 1s + 6 * shape_.sync_time);
  std::ignore =
      timeline_.run_until([&] { return (fate = founder.status().init).has_value(); }, limit);
  if (!fate) throw Violation("init did not finish");
  if (!*fate) throw Violation("init failed: " + fate->error().message);
  require(ledger_.last() > Index(), "init succeeded, but nothing is committed");
}

void Cluster::retire(Machine through, const Machines& machines) {
  std::vector<NodeId> seats;
  for (const Machine machine : machines) {
    if (const auto seat = ledger_.roster().seat_at(address_of(machine))) seats.push_back(*seat);
  }
  Daemon& asked = daemon(through);
  asked.post([&asked, seats] { asked.node().retire(asked.now(), seats); });
}

Network::CutId Cluster::cut(const Machines& from, const Machines& to, bool both_ways) {
  const Network::CutId cut = network_.cut(from, to, both_ways);
  timeline_.trace("net", "cut {}: n{} {} n{}", cut, format_ranges(to_runs(from)),
                  both_ways ? "<-/->" : "-/->", format_ranges(to_runs(to)));
  reach_changed();
  return cut;
}

void Cluster::flap(Machine machine, Duration length, const Machines& written_to,
                   Duration unresolved_for) {
  const Network::CutId pending = cut({machine}, written_to, false);
  network_.let_side_paths_pass(pending);
  timeline_.after(unresolved_for, [this, pending] { mend(pending); });
  daemon(machine).side_paths().flap(length);
  timeline_.after(length, [this, lost = isolate({machine})] { mend(lost); });
}

void Cluster::mend(Network::CutId cut) {
  timeline_.trace("net", "cut {} is mended", cut);
  network_.mend(cut);
  reach_changed();
}

void Cluster::mend_all() {
  timeline_.trace("net", "all cuts are mended");
  network_.mend_all();
  reach_changed();
}

Machines Cluster::select(const std::function<bool(const Daemon&)>& wanted) const {
  Machines machines;
  for (const Daemon& daemon : daemons_) {
    if (wanted(daemon)) machines.push_back(daemon.machine());
  }
  return machines;
}

Machines Cluster::all_but(const Machines& excluded) const {
  return select(
      [&](const Daemon& daemon) { return std::ranges::count(excluded, daemon.machine()) == 0; });
}

bool Cluster::was_retired(Machine machine) const {
  const Roster& roster = ledger_.roster();
  for (NodeId seat; seat.value < roster.seats(); seat = seat.next()) {
    if (roster.is_retired(seat) && roster.host(seat).address == address_of(machine)) return true;
  }
  return false;
}

std::optional<Machine> Cluster::coordinator() const {
  std::optional<Machine> found;
  Term highest;
  for (const Daemon& daemon : daemons_) {
    if (!daemon.running()) continue;
    const NodeStatus status = daemon.status();
    if (status.self && status.coordinator == status.self && status.term >= highest) {
      found = daemon.machine();
      highest = status.term;
    }
  }
  return found;
}

std::optional<std::string> Cluster::disagreement() const {
  for (const Machine voter : voters()) {
    if (!daemons_[voter].running()) return fmt::format("n{} is not running", voter);
  }
  std::optional<NodeId> coordinator;
  for (const Daemon& daemon : daemons_) {
    if (!daemon.running()) continue;
    const NodeStatus status = daemon.status();
    if (!status.coordinator) return daemon.name() + " knows no coordinator";
    if (!status.good_standing) return daemon.name() + " is not in good standing";
    if (!status.in_touch) return daemon.name() + " is out of touch";
    if (status.applied != ledger_.last()) {
      return fmt::format("{} has applied {} of {} entries", daemon.name(), status.applied.value,
                         ledger_.last().value);
    }
    if (coordinator && coordinator != status.coordinator) return "there are two coordinators";
    coordinator = status.coordinator;
  }
  return std::nullopt;
}

void Cluster::trace_state() const {
  if (!timeline_.tracing()) return;
  for (const Daemon& daemon : daemons_) {
    if (!daemon.running()) continue;
    const NodeStatus status = daemon.status();
    timeline_.trace(daemon.name(), "state: seat {}, term {}, last {}, commit {}{}{}",
                    status.self ? std::to_string(status.self->value) : "none", status.term.value,
                    status.last.value, status.commit.value,
                    status.good_standing ? ", good standing" : "",
                    daemon.disk_lost() ? ", disk lost" : "");
  }
}

bool Cluster::in_minority_since(Machine machine, Time since) const {
  if (reach_changed_ >= since || ledger_.electorates().empty()) return false;
  Machines side{machine};
  Machines others =
      select([&](const Daemon& other) { return other.running() && other.machine() != machine; });
  for (size_t next = 0; next < side.size(); ++next) {
    const Machine member = side[next];
    std::erase_if(others, [&](Machine other) {
      const bool linked = network_.passes(member, other) || network_.passes(other, member);
      if (linked) side.push_back(other);
      return linked;
    });
  }
  std::ranges::sort(side);
  const size_t present = std::ranges::count_if(
      voters(), [&](Machine voter) { return std::ranges::binary_search(side, voter); });
  return present < majority_of(voters().size());
}

void Cluster::configure(NodeConfig& config) {
  config.reinstate = shape_.reinstate;
  config.quiet_work = shape_.quiet_work;
  if (shape_.leases && !shape_.giant) config.leased_family = Family();
  if (ledger_.last() > Index()) {
    for (const Machine machine : {voters().back(), voters()[voters().size() / 2]}) {
      if (machine >= shape_.nodes && address_of(machine) != config.self.address)
        config.contacts.push_back(address_of(machine));
    }
  }
  if (!shape_.giant || rosters_.empty()) config.hosts = first_hosts_;
  if (shape_.giant) config.directory = directory_;
  if (shape_.giant || shape_.shares_rosters)
    config.roster_maker = std::bind_front(&Cluster::shared_roster, this);
}

// A giant never copies an entry, so there a change is known by its address.
Roster Cluster::shared_roster(const Roster& before, Index index, const RosterChange& change) {
  uint64_t key = 0;  // the host list's
  if (index != Index() && shape_.giant) {
    key = reinterpret_cast<uintptr_t>(&change);
  } else if (index != Index()) {
    key = hash_bytes(encode(change), before.digest().value);
    for (const Bitmap* seats : {&before.voters(), &before.absent(), &before.expired()})
      key = hash_bytes(encode(*seats), key);
  }
  const auto [made, fresh] = rosters_.try_emplace({index, key});
  if (fresh) made->second = before.changed(change);
  return made->second;
}

void Cluster::applied(Machine machine, const Applied& applied) {
  reached(Moment::kApplied, machine);
  if (!ledger_.applied(machine, applied)) return;
  if (const auto& change = applied.entry->roster) {
    timeline_.trace("job", "entry {} adds {}, retires {} and admits {}: the voters are n{}",
                    applied.index.value, change->added.size(),
                    change->retired.size() + change->expired.count(), change->admitted.size(),
                    format_ranges(to_runs(voters())));
    require(change->expired.empty() || !held_, "a seat expires during a hold");
    require(change->expired.empty() || voters().size() + retired_ >= shape_.nodes,
            "the roster shrinks by itself");
    retired_ += change->retired.size();
    reach_changed();
  }
  for (const Change& change : unfold_commits(applied.batch).changes) {
    require(!change.skip || may_skip_, "versions skip, though no commit can have been lost");
    sets_.apply(change);
    if (on_change) on_change(change);
    if (change.hold) held_ = change.hold->held;
  }
  if (shape_.leases && !shape_.giant) leases_.committed(applied, ledger_, sets_);
}

void Cluster::reached(Moment moment, Machine machine) const {
  if (on_moment) on_moment(moment, machine);
}

}  // namespace pset::sim
