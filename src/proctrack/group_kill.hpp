// Has the kernel kill every process group below this process when it dies, so that nothing of a
// world runs on even if all of pset is killed at once.
#pragma once

#include <sys/types.h>

#include <map>
#include <vector>

#include "base/descriptor.hpp"
#include "base/result.hpp"

namespace pset::launch {

// A pipe that signals every tied group when it is written to, or loses its last writer.
struct Wire {
  Descriptor read_end;
  int signal = 0;

  [[nodiscard]] bool is_cut() const;  // it has no writer
  [[nodiscard]] Descriptor open_again(int mode) const;
};

// The kernel kills its group when this is destroyed or its process dies.
class GroupTie {
 public:
  [[nodiscard]] static Result<GroupTie> open(const std::vector<Wire>& wires);
  // It is safe between fork and exec. False on failure, with errno set. Group 0 unties it.
  [[nodiscard]] bool bind(pid_t group) const;

 private:
  // With their signals. Two are of one pipe: whichever closes first signals through the other.
  std::vector<std::pair<Descriptor, int>> ends_;
};

class GroupTies {
 public:
  explicit GroupTies(std::vector<Wire> wires) : wires_(std::move(wires)) {}

  [[nodiscard]] Result<GroupTie> make() const { return GroupTie::open(wires_); }
  // `tie` is bound to `group`.
  void keep(pid_t group, GroupTie tie) { ties_.insert_or_assign(group, std::move(tie)); }
  // Ties the group that this process has made, if that is below us.
  void tie_group_of(pid_t leader);
  // Ties the groups that nobody has told of, and forgets the empty ones.
  void sweep();
  void untie_all();

 private:
  void tie(pid_t group);

  std::vector<Wire> wires_;
  std::map<pid_t, GroupTie> ties_;
};

}  // namespace pset::launch
