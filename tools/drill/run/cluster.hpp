// This machine's daemons and hosts: starts, kills and freezes them, and records each as a fault.
// Nodes of other machines may be named, and are passed over.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>

#include "host/board.hpp"
#include "run/fault_log.hpp"
#include "run/folders.hpp"

namespace pset::drill {

// One life of a daemon or a host.
struct Child {
  uint32_t node = 0;
  std::vector<uint32_t> slots;  // none for a daemon
  pid_t pid = 0;                // 0 before it starts and once it is reaped
  bool alive = false;
  uint32_t freezes = 0;
  uint64_t fault = 0;  // that says it is dead, frozen or yet to join
  Nanos born{};

  [[nodiscard]] bool is_daemon() const { return slots.empty(); }
  [[nodiscard]] bool running() const { return alive && freezes == 0; }
};
using ChildPointer = std::shared_ptr<Child>;
using Children = std::vector<ChildPointer>;

class Cluster {
 public:
  Cluster(const Plan& plan, const Folders& folders, Board& board, FaultLog& faults);

  // ---- Starting ----
  // Starts the nodes' daemons that are not alive.
  void start_daemons(const std::vector<uint32_t>& nodes);
  // Likewise their hosts. Processes take their rank in the layout only at the first start.
  void start_hosts(const std::vector<uint32_t>& nodes, pset_role role);
  void init_job() const;
  // As an operator, through a daemon that runs.
  void declare_dead(const std::vector<uint32_t>& nodes) const;
  // What starts on these nodes from now on has a new boot id.
  void reboot(const std::vector<uint32_t>& nodes);

  // ---- Faults. Each signals the children in their order, and returns when the last was hit. ----
  // `since` is when they fell silent, if that was earlier.
  Nanos kill(const Children& children, std::optional<Nanos> since = {});
  // Stops them for good and records them as dead. Their sockets stay open, so peers get no reset.
  Nanos unplug(const Children& children, Nanos since);
  Nanos freeze(const Children& children);
  Nanos thaw(const Children& children);
  // Stops them without a record, for a kill that follows.
  static Nanos silence(const Children& children);
  // As silence(), and the kernel no longer answers on their daemons' sockets. It can't be undone.
  static Nanos silence_with_kernel(const Children& children);

  // Collects children that have ended, and returns those that nobody had killed.
  [[nodiscard]] std::vector<Crash> reap();
  // Waits until a killed child is gone, and with it its locks and sockets.
  void await_exit(Child& child);

  // ---- Looking ----
  [[nodiscard]] const Child& daemon(uint32_t node) const { return *daemons_[node]; }
  [[nodiscard]] const Child& host_of(uint32_t slot) const { return *host_by_slot_[slot]; }
  [[nodiscard]] bool has_joined(uint32_t node) const { return daemon(node).born != Nanos{}; }
  [[nodiscard]] std::vector<uint32_t> own(std::vector<uint32_t> nodes) const;
  [[nodiscard]] Children daemons(const std::vector<uint32_t>& nodes) const;
  [[nodiscard]] Children hosts_of_slots(const std::vector<uint32_t>& slots) const;
  [[nodiscard]] Children hosts(const std::vector<uint32_t>& nodes) const;
  // The daemons first: a process must not be seen to die before its daemon.
  [[nodiscard]] Children everything_on(const std::vector<uint32_t>& nodes) const;
  [[nodiscard]] std::vector<uint32_t> joined_nodes() const;
  [[nodiscard]] std::vector<uint32_t> running_nodes() const;

  static void ring(const Children& hosts);

 private:
  void start(const Children& before, const std::function<pid_t(const Child&, size_t)>& launch);
  [[nodiscard]] pid_t launch_daemon(uint32_t node) const;
  [[nodiscard]] std::string boot_variable(uint32_t node) const;
  void record(Child& child, FaultKind of_daemon, FaultKind of_host, Moment moment);
  Nanos put_down(const Children& children, int signal, Nanos from);
  void mark_dead(Child& child, Moment moment);
  void show(const Child& host);

  const Plan& plan_;
  const Folders& folders_;
  Board& board_;
  FaultLog& faults_;
  bool preload_;
  Children daemons_;
  Children host_by_slot_;
  std::map<pid_t, ChildPointer> by_pid_;
  size_t started_ = 0;
  std::vector<Nanos> booted_;  // by node
};

}  // namespace pset::drill
