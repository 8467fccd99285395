#include "run/injector.hpp"

#include "base/address.hpp"
#include "plan/victims.hpp"
#include "rig/system.hpp"
#include "run/torn_log.hpp"

namespace pset::drill {
namespace {

constexpr double kMillion = 1e6;

template <class Nodes>
std::vector<uint32_t> addresses_of(const Site& site, const Nodes& nodes) {
  std::vector<uint32_t> addresses;
  addresses.reserve(nodes.size());
  for (const uint32_t node : nodes) addresses.push_back(ip_of(site.address(node)));
  return addresses;
}

// Each packet to or from the nodes meets one of these.
void add_all_traffic(const std::vector<uint32_t>& addresses, double probability,
                     std::vector<Drop>& drops, std::chrono::milliseconds burst = {}) {
  drops.push_back({.from = Addresses::only(addresses), .probability = probability, .burst = burst});
  drops.push_back({.from = Addresses::except(addresses),
                   .to = Addresses::only(addresses),
                   .probability = probability,
                   .burst = burst});
}

void add_cut(const Site& site, const Fault& cut, std::vector<Drop>& drops) {
  const Addresses chosen = Addresses::only(addresses_of(site, cut.targets));
  const Addresses others = cut.others.empty() ? Addresses::except(chosen.listed)
                                              : Addresses::only(addresses_of(site, cut.others));
  if (cut.direction != Direction::kOut) drops.push_back({others, chosen});
  if (cut.direction != Direction::kIn) drops.push_back({chosen, others});
}

Drop new_links_to(const Site& site, uint32_t node) {
  const Address address = site.address(node);
  return {.to = Addresses::only({ip_of(address)}), .port = port_of(address), .only_new = true};
}

std::optional<Scope> scope_of(const Site& site) {
  if (!site.is_spread()) return std::nullopt;
  return Scope{site.own_ip(), site.first_daemon_port(), site.last_daemon_port()};
}

std::filesystem::path old_copy(const Folders& folders, uint32_t node) {
  return folders.disks / "old" / std::to_string(node);
}

}  // namespace

Injector::Injector(const Plan& plan, const Folders& folders, Cluster& cluster, FaultLog& faults)
    : plan_(plan),
      folders_(folders),
      cluster_(cluster),
      faults_(faults),
      firewall_(folders.logs(), scope_of(plan.site)),
      cables_(folders.logs()),
      controls_(Mapping::create(folders.disk_controls(), sizeof(DiskControls))) {}

Injector::Hit Injector::hit(const Event& event, const Nodes& victims, const Nodes& chosen) {
  switch (event.action) {
    case Action::kKillProcess:
      return {cluster_.kill(cluster_.hosts_of_slots(victims))};
    case Action::kPauseProcess:
      return pause(cluster_.hosts_of_slots(victims));
    case Action::kKillDaemon:
      return {cluster_.kill(cluster_.daemons(victims))};
    case Action::kKillNode:
      return {cluster_.kill(cluster_.everything_on(victims))};
    case Action::kPowerOff:
      return {power_off(event, victims)};
    case Action::kPauseNode:
      return pause(cluster_.everything_on(victims));
    case Action::kRestart:
      return {restart(event, victims)};
    case Action::kPartition:
      return partition(event, victims, chosen);
    case Action::kDegrade:
      return degrade(event, victims);
    case Action::kHeal:
      return {heal()};
    default:
      PSET_ASSERT(event.action == Action::kJoin);
      return {start(victims, victims)};
  }
}

Injector::Hit Injector::pause(const Children& children) {
  Children frozen = children;
  std::erase_if(frozen, [](const ChildPointer& child) { return !child->alive; });
  return {cluster_.freeze(frozen), [this, frozen] { return cluster_.thaw(frozen); }};
}

// Silencing them first makes the outage begin at a known instant, however long nft takes. The cut
// then keeps the kernel's goodbyes from getting out.
Nanos Injector::power_off(const Event& event, const Nodes& nodes) {
  const Children children = cluster_.everything_on(nodes);
  const Nanos from = now();
  const Nanos last = Cluster::silence_with_kernel(children);
  const Nodes own = cluster_.own(nodes);
  unpowered_.insert(own.begin(), own.end());
  enforce();
  // Where nodes share an address only its port is cut off, so the links that it dialled must stay.
  plan_.site.is_spread() ? cluster_.unplug(children, from) : cluster_.kill(children, from);
  cluster_.reboot(own);
  if (event.declared && !own.empty()) cluster_.declare_dead(own);
  return last;
}

void Injector::copy_disks() const {
  if (std::ranges::count(plan_.scenario.events, Disk::kOld, &Event::disk) == 0) return;
  std::filesystem::create_directory(old_copy(folders_, 0).parent_path());
  const Nodes nodes = cluster_.joined_nodes();
  parallel_for(nodes.size(), [&](size_t index) {
    std::filesystem::copy_file(folders_.node(nodes[index]) / "log",
                               old_copy(folders_, nodes[index]));
  });
}

void Injector::prepare_disk(uint32_t node, Disk disk) const {
  const std::filesystem::path log = folders_.node(node) / "log";
  if (disk == Disk::kEmpty) std::filesystem::remove_all(folders_.node(node));
  if (disk == Disk::kOld) std::filesystem::remove(log);
  // A node that joined later had no disk at the start.
  if (disk == Disk::kOld && node < plan_.scenario.cluster.first_nodes()) {
    // A daemon that was killed as it started on an emptied disk may not have made its folder.
    std::filesystem::create_directory(folders_.node(node), folders_.node(node).parent_path());
    std::filesystem::copy_file(old_copy(folders_, node), log);
  }
  if (disk == Disk::kTorn) tear_log(log);
}

Nanos Injector::restart(const Event& event, const Nodes& nodes) {
  for (const ChildPointer& daemon : cluster_.daemons(nodes)) {
    cluster_.await_exit(*daemon);
    prepare_disk(daemon->node, event.disk);
    unpowered_.erase(daemon->node);
  }
  enforce();
  // Processes that died alone come back too, if the event names their node.
  Nodes hosts = nodes;
  if (!event.victims.draws()) {
    std::ranges::copy_if(cluster_.running_nodes(), std::back_inserter(hosts), [&](uint32_t node) {
      return may_name(event.victims, plan_.scenario.cluster, node);
    });
  }
  return start(nodes, hosts);
}

Nanos Injector::start(const Nodes& daemons, const Nodes& hosts) {
  cluster_.start_daemons(daemons);
  const Nanos time = now();
  cluster_.start_hosts(hosts, PSET_ROLE_SPARE);
  return time;
}

Injector::Hit Injector::partition(const Event& event, const Nodes& nodes, const Nodes& chosen) {
  Fault cut{.kind = FaultKind::kCut,
            .targets = nodes,
            .others = event.from_nodes,
            .direction = event.direction};
  if (cut.others.empty() && nodes.size() < chosen.size()) {
    // Those cut off one by one still reach each other.
    std::ranges::set_difference(sequence(0, plan_.scenario.all_nodes()), chosen,
                                std::back_inserter(cut.others));
  }
  return impose({cut}, event.outside, event.carrier_lost);
}

Injector::Hit Injector::degrade(const Event& event, const Nodes& nodes) {
  const Limp& limp = event.limp;
  std::vector<Fault> faults;
  const auto add = [&](FaultKind kind, int64_t amount) {
    if (amount > 0) faults.push_back({.kind = kind, .targets = nodes, .amount = amount});
  };
  add(FaultKind::kLoss, std::llround(limp.loss * kMillion));
  if (!faults.empty()) faults.back().burst = limp.burst;
  add(FaultKind::kSlowDisk, limp.fsync.count());
  add(FaultKind::kFullDisk, limp.disk_full ? 1 : 0);
  add(FaultKind::kBusyCores, limp.cpu_busy ? 1 : 0);
  add(FaultKind::kProbesDropped, limp.drop_probes ? 1 : 0);
  return impose(std::move(faults), event.outside);
}

Nanos Injector::heal() {
  std::vector<uint64_t> cuts;
  for (const auto& [id, fault] : imposed_) {
    if (fault.kind == FaultKind::kCut) cuts.push_back(id);
  }
  return lift(cuts);
}

// Where in nft's run a rule takes effect is not known, so times count from its start.
Injector::Hit Injector::impose(std::vector<Fault> faults, std::optional<Nanos> outside,
                               bool carrier_lost) {
  if (outside) return declare(faults, *outside);
  std::vector<uint64_t> ids;
  for (Fault& fault : faults) {
    fault.id = ids.emplace_back(faults_.new_id());
    imposed_[fault.id] = fault;
    if (carrier_lost) carrier_losses_.insert(fault.id);
  }
  const Moment moment = enforce();
  for (const Fault& fault : faults) faults_.begin(fault, moment);
  return {moment.from, [this, ids] { return lift(ids); }, moment.by};
}

Injector::Hit Injector::declare(const std::vector<Fault>& faults, Nanos slack) {
  const auto about_now = [slack] { return Moment{now() - slack, now() + slack}; };
  std::vector<uint64_t> ids;
  ids.reserve(faults.size());
  for (const Fault& fault : faults) ids.push_back(faults_.begin(fault, about_now()));
  return {now(), [this, ids, about_now] {
            for (const uint64_t id : ids) faults_.end(id, about_now());
            return now();
          }};
}

void Injector::remove_cuts() {
  const auto cuts = [](const Event& event) {
    return (event.cuts_network() || event.action == Action::kPowerOff) && !event.outside;
  };
  if (std::ranges::any_of(plan_.scenario.events, cuts)) firewall_.clear();
}

Nanos Injector::lift(const std::vector<uint64_t>& ids) {
  for (const uint64_t id : ids) imposed_.erase(id);
  const Moment moment = enforce();
  for (const uint64_t id : ids) faults_.end(id, moment);
  return moment.from;
}

Moment Injector::enforce() {
  const Nanos from = now();
  std::vector<Drop> drops;
  if (plan_.site.is_spread()) {
    for (const uint32_t node : unpowered_)
      drops.push_back({.port = port_of(plan_.site.address(node))});
  } else {
    add_all_traffic(addresses_of(plan_.site, unpowered_), 1, drops);
  }
  std::vector<int64_t> delays(plan_.scenario.all_nodes());
  std::vector<bool> full(delays.size());
  std::set<uint32_t> unplugged;
  bool busy = false;
  for (const auto& [id, fault] : imposed_) {
    if (fault.kind == FaultKind::kCut) add_cut(plan_.site, fault, drops);
    if (fault.kind == FaultKind::kLoss) {
      add_all_traffic(addresses_of(plan_.site, fault.targets),
                      static_cast<double>(fault.amount) / kMillion, drops,
                      std::chrono::floor<std::chrono::milliseconds>(fault.burst));
    }
    busy |= fault.kind == FaultKind::kBusyCores;
    for (const uint32_t node : fault.targets) {
      if (fault.kind == FaultKind::kSlowDisk) delays[node] = std::max(delays[node], fault.amount);
      if (carrier_losses_.contains(id)) unplugged.insert(ip_of(plan_.site.address(node)));
      if (fault.kind == FaultKind::kFullDisk) full[node] = true;
      if (fault.kind == FaultKind::kProbesDropped) drops.push_back(new_links_to(plan_.site, node));
    }
  }
  for (size_t node = 0; node < delays.size(); ++node) {
    controls().nodes[node].sync_delay_ns = delays[node];
    controls().nodes[node].full = full[node];
  }
  cables_.plug_all_but(unplugged);
  // As on real hardware, packets are lost a little before the kernel learns why.
  firewall_.enforce(drops);
  cables_.unplug(unplugged);
  if (!busy) spinners_.reset();
  if (busy && !spinners_) spinners_.emplace();
  return {from, now()};
}

}  // namespace pset::drill
