// Has the kernel stop a world's process groups just after their permit ends, even if no process of
// pset runs or can open a file then.
//
// The fuse is a process that a kernel timer kills, which no stop, debugger or frozen cgroup of
// version 2 prevents. It has the only write end of a Wire, so its death signals every tied group.
#pragma once

#include "proctrack/group_kill.hpp"

namespace pset::launch {

class Permit;

class Fuse {
 public:
  // At first it is neither lit nor blown. `permit` must outlive it.
  [[nodiscard]] static Result<Fuse> open(const Permit& permit);

  // For a child that has just been forked, and is to tie the groups.
  [[nodiscard]] std::vector<Wire> take_wires();

  // Unless it has been lit since the last blow() or put_out(). False for lack of a process or a
  // descriptor.
  [[nodiscard]] bool light();
  // Stops the groups, as soon as the process has died.
  void blow();
  // For groups that have all been stopped otherwise. False if it had to be blown instead.
  [[nodiscard]] bool put_out();
  [[nodiscard]] bool is_blown() const { return stop_.is_cut(); }
  void continue_groups() const;

 private:
  explicit Fuse(const Permit& permit) : permit_(&permit) {}

  const Permit* permit_;
  Wire stop_;
  Wire continue_;
  Descriptor kept_end_;  // of stop_, while the fuse is neither lit nor blown
  Descriptor continue_end_;
  pid_t process_ = 0;
};

}  // namespace pset::launch
