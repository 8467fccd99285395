#include "run/cluster.hpp"

#include <sys/wait.h>

#include "agreement/entry.hpp"
#include "base/address.hpp"
#include "disk/controls.hpp"
#include "rig/child.hpp"
#include "rig/deafen.hpp"
#include "rig/system.hpp"

namespace pset::drill {
namespace {

// A signal is acted on a little after kill() returns.
constexpr Nanos kSignalLag = std::chrono::milliseconds(10);

bool touches_disks(const Event& event) {
  return event.during == During::kAgreement ||
         (!event.outside && (event.limp.disk_full || event.limp.fsync > Nanos{}));
}

std::string rack_name(const Plan& plan, uint32_t node) {
  return fmt::format("rack{}", plan.scenario.cluster.rack_of(node));
}

void write_job_files(const Plan& plan, const std::filesystem::path& folder) {
  std::string hosts;
  for (uint32_t node = 0; node < plan.scenario.cluster.first_nodes(); ++node) {
    hosts += fmt::format("{} {}\n", to_string(plan.site.address(node)), rack_name(plan, node));
  }
  write_file(folder / "hosts", hosts);
  write_file(folder / "layout.toml", plan.layout());
}

// Returns the time just before the last signal.
Nanos signal_all(const Children& children, int signal) {
  Nanos last = now();
  for (const ChildPointer& child : children) {
    if (!child->alive) continue;
    last = now();
    ::kill(child->pid, signal);
  }
  return last;
}

}  // namespace

Cluster::Cluster(const Plan& plan, const Folders& folders, Board& board, FaultLog& faults)
    : plan_(plan),
      folders_(folders),
      board_(board),
      faults_(faults),
      preload_(std::ranges::any_of(plan.scenario.events, touches_disks)),
      booted_(plan.scenario.all_nodes(), now()) {
  write_job_files(plan, folders.disks);
  for (uint32_t node = 0; node < plan.scenario.all_nodes(); ++node) {
    daemons_.push_back(std::make_shared<Child>(Child{node}));
    const bool joins = node >= plan.scenario.cluster.first_nodes();
    // The load is spread over other machines' processes too.
    if (!joins && !plan.site.owns(node)) board.shared().live += plan.slots_of(node).size();
    if (joins && plan.site.owns(node)) {
      daemons_.back()->fault =
          faults_.begin({.kind = FaultKind::kNotJoined, .targets = {node}}, {});
    }
    const auto shared = std::make_shared<Child>(Child{node});
    for (const uint32_t slot : plan.slots_of(node)) {
      host_by_slot_.push_back(plan.alone[slot] ? std::make_shared<Child>(Child{node}) : shared);
      host_by_slot_.back()->slots.push_back(slot);
    }
  }
}

pid_t Cluster::launch_daemon(uint32_t node) const {
  Command command{{program_folder() / "psetd", "--dir", folders_.node(node), "--listen",
                   to_string(plan_.site.address(node)), "--hosts-file", folders_.disks / "hosts",
                   "--key", folders_.key, "--name", fmt::format("node{}", node), "--rack",
                   rack_name(plan_, node), "--allow-unnamed"},
                  folders_.daemon_log(node),
                  {boot_variable(node)}};
  if (preload_) {
    const char* options = std::getenv("ASAN_OPTIONS");
    command.environment = {
        boot_variable(node),
        fmt::format("LD_PRELOAD={}", (program_folder() / "pset-drill-disk.so").string()),
        fmt::format("{}={}", kControlsVariable, folders_.disk_controls().string()),
        fmt::format("{}={}", kNodeVariable, node),
        // A daemon built with AddressSanitizer otherwise refuses any library loaded before it.
        fmt::format("ASAN_OPTIONS=verify_asan_link_order=0:{}", options != nullptr ? options : "")};
  }
  return spawn(command);
}

void Cluster::start(const Children& before,
                    const std::function<pid_t(const Child&, size_t)>& launch) {
  Children fresh;
  std::vector<uint64_t> ended;
  for (const ChildPointer& old : before) {
    if (old->alive) continue;
    await_exit(*old);
    ended.push_back(old->fault);
    const auto& child = fresh.emplace_back(std::make_shared<Child>(Child{old->node, old->slots}));
    if (child->is_daemon()) daemons_[child->node] = child;
    for (const uint32_t slot : child->slots) {
      host_by_slot_[slot] = child;
      std::construct_at(&board_.slot(slot));
    }
  }
  // Before the launch: a host takes its share of the load from this count as soon as it runs.
  for (const ChildPointer& child : fresh) board_.shared().live += child->slots.size();
  const Nanos from = now();
  parallel_for(fresh.size(),
               [&](size_t index) { fresh[index]->pid = launch(*fresh[index], started_ + index); });
  started_ += fresh.size();
  const Moment moment{from, now()};
  for (const ChildPointer& child : fresh) {
    child->alive = true;
    child->born = from;
    by_pid_[child->pid] = child;
    show(*child);
  }
  for (const uint64_t fault : ended) faults_.end(fault, moment);
}

void Cluster::start_daemons(const std::vector<uint32_t>& nodes) {
  start(daemons(nodes), [&](const Child& daemon, size_t) { return launch_daemon(daemon.node); });
}

void Cluster::start_hosts(const std::vector<uint32_t>& nodes, pset_role role) {
  start(hosts(nodes), [&](const Child& host, size_t number) {
    return spawn(
        {{program_folder() / "pset-drill-host", folders_.board(),
          folders_.journals() / std::to_string(number), folders_.node(host.node),
          role == PSET_ROLE_SPARE ? "spare" : "layout", format_ranges(to_runs(host.slots))},
         folders_.host_log(),
         {boot_variable(host.node)},
         {kDoorbell}});
  });
}

void Cluster::init_job() const {
  const auto milliseconds = [](Nanos time) { return fmt::format("{}ms", time.count() / 1000000); };
  const ClusterSpec& cluster = plan_.scenario.cluster;
  const Command command{
      {program_folder() / "pset", "init", "--dir", folders_.node(0), "--layout",
       folders_.disks / "layout.toml", "--node-timeout", milliseconds(cluster.node_timeout),
       "--process-timeout", milliseconds(cluster.process_timeout), "--arp-wait",
       milliseconds(cluster.arp_wait)},
      folders_.logs() / "init.log"};
  run_to_end(command);
}

void Cluster::declare_dead(const std::vector<uint32_t>& nodes) const {
  Command command{
      {program_folder() / "pset", "dead", "--dir", folders_.node(running_nodes().at(0))},
      folders_.logs() / "dead.log"};
  for (const uint32_t node : nodes) command.arguments.push_back(std::to_string(node));
  run_to_end(command);
}

void Cluster::reboot(const std::vector<uint32_t>& nodes) {
  for (const uint32_t node : nodes) booted_[node] = now();
}

std::string Cluster::boot_variable(uint32_t node) const {
  return fmt::format("PSET_BOOT_ID={}.{}", node, booted_[node].count());
}

void Cluster::show(const Child& host) {
  for (const uint32_t slot : host.slots) {
    board_.slot(slot).protect = plan_.alone[slot] || !host.running();
  }
}

void Cluster::record(Child& child, FaultKind of_daemon, FaultKind of_host, Moment moment) {
  faults_.end(child.fault, moment);
  child.fault = faults_.begin(child.is_daemon() ? Fault{.kind = of_daemon, .targets = {child.node}}
                                                : Fault{.kind = of_host, .targets = child.slots},
                              moment);
  show(child);
}

void Cluster::mark_dead(Child& child, Moment moment) {
  child.alive = false;
  board_.shared().live -= child.slots.size();
  record(child, FaultKind::kDaemonDead, FaultKind::kProcessDead, moment);
}

Nanos Cluster::silence(const Children& children) { return signal_all(children, SIGSTOP); }

Nanos Cluster::silence_with_kernel(const Children& children) {
  const Nanos last = silence(children);
  for (const ChildPointer& child : children) {
    if (child->alive && child->is_daemon()) deafen(child->pid);
  }
  return last;
}

Nanos Cluster::kill(const Children& children, std::optional<Nanos> since) {
  return put_down(children, SIGKILL, since.value_or(now()));
}

Nanos Cluster::unplug(const Children& children, Nanos since) {
  return put_down(children, SIGSTOP, since);
}

Nanos Cluster::put_down(const Children& children, int signal, Nanos from) {
  const Nanos last = signal_all(children, signal);
  const Moment moment{from, now() + kSignalLag};
  for (const ChildPointer& child : children) {
    if (child->alive) mark_dead(*child, moment);
  }
  return last;
}

Nanos Cluster::freeze(const Children& children) {
  const Nanos from = now();
  const Nanos last = silence(children);
  const Moment moment{from, now() + kSignalLag};
  for (const ChildPointer& child : children) {
    if (child->alive && child->freezes++ == 0) {
      record(*child, FaultKind::kDaemonFrozen, FaultKind::kProcessFrozen, moment);
    }
  }
  return last;
}

Nanos Cluster::thaw(const Children& children) {
  const bool alone = std::ranges::none_of(children, &Child::is_daemon);
  Children waking;
  for (const ChildPointer& child : children) {
    if (!child->alive || --child->freezes > 0) continue;
    waking.push_back(child);
    for (const uint32_t slot : child->slots) {
      board_.slot(slot).alone = alone;
      board_.slot(slot).woken = true;
    }
    if (!child->is_daemon()) ring({child});
  }
  const Nanos from = now();
  const Nanos last = signal_all(waking, SIGCONT);
  const Moment moment{from, now()};
  for (const ChildPointer& child : waking) {
    faults_.end(child->fault, moment);
    show(*child);
  }
  return last;
}

void Cluster::ring(const Children& hosts) {
  parallel_for(hosts.size(), [&](size_t index) {
    if (hosts[index]->alive) ::kill(hosts[index]->pid, kDoorbell);
  });
}

void Cluster::await_exit(Child& child) {
  if (child.pid == 0) return;
  ::kill(child.pid, SIGKILL);  // it may only have been unplugged
  waitpid(child.pid, nullptr, 0);
  by_pid_.erase(std::exchange(child.pid, 0));
}

std::vector<Crash> Cluster::reap() {
  std::vector<Crash> crashes;
  int status = 0;
  for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
    const auto entry = by_pid_.extract(pid);
    if (entry.empty()) continue;
    Child& child = *entry.mapped();
    child.pid = 0;
    if (!child.alive) continue;
    const Nanos time = now();
    mark_dead(child, {time, time});
    const auto log = child.is_daemon() ? folders_.daemon_log(child.node) : folders_.host_log();
    crashes.push_back(
        {child.node, time,
         fmt::format("{} of node {} {}: {}", child.is_daemon() ? "the daemon" : "a host",
                     child.node, describe_exit(status), tail_of(log))});
  }
  return crashes;
}

std::vector<uint32_t> Cluster::own(std::vector<uint32_t> nodes) const {
  std::erase_if(nodes, [&](uint32_t node) { return !plan_.site.owns(node); });
  return nodes;
}

Children Cluster::daemons(const std::vector<uint32_t>& nodes) const {
  Children found;
  for (const uint32_t node : own(nodes)) found.push_back(daemons_[node]);
  return found;
}

Children Cluster::hosts_of_slots(const std::vector<uint32_t>& slots) const {
  Children found;
  for (const uint32_t slot : slots) found.push_back(host_by_slot_[slot]);
  const auto first_slot = [](const ChildPointer& host) { return host->slots.front(); };
  std::ranges::sort(found, {}, first_slot);
  found.erase(std::unique(found.begin(), found.end()), found.end());
  return found;
}

Children Cluster::hosts(const std::vector<uint32_t>& nodes) const {
  Children found;
  for (const uint32_t node : own(nodes)) {
    for (const uint32_t slot : plan_.slots_of(node)) {
      if (host_of(slot).slots.front() == slot) found.push_back(host_by_slot_[slot]);
    }
  }
  return found;
}

Children Cluster::everything_on(const std::vector<uint32_t>& nodes) const {
  Children found = daemons(nodes);
  std::ranges::copy(hosts(nodes), std::back_inserter(found));
  return found;
}

std::vector<uint32_t> Cluster::joined_nodes() const {
  std::vector<uint32_t> nodes = sequence(0, daemons_.size());
  std::erase_if(nodes, [&](uint32_t node) { return !has_joined(node); });
  return nodes;
}

std::vector<uint32_t> Cluster::running_nodes() const {
  std::vector<uint32_t> nodes = sequence(0, daemons_.size());
  std::erase_if(nodes, [&](uint32_t node) { return !daemon(node).running(); });
  return nodes;
}

}  // namespace pset::drill
