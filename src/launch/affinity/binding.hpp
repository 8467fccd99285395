// Which CPUs and GPUs each of a node's ranks gets: equal shares of those that the launcher has.
#pragma once

#include <vector>

#include "launch/affinity/gpus.hpp"
#include "launch/affinity/topology.hpp"
#include "os/spawn.hpp"

namespace pset::launch {

enum class Bind : uint8_t { kCore, kNuma, kNone };

struct BindPolicy {
  Bind bind = Bind::kCore;
  uint32_t cpus_per_rank = 0;  // 0 for as many as there are
  uint32_t gpus_per_rank = 0;  // 0 leaves all to every rank
};

// Which of the nodes on one machine this is. Only pretend nodes are several.
struct MachinePart {
  uint32_t index = 0;
  uint32_t count = 1;
};

class Binder {
 public:
  // `allowed` are the machine's CPUs that we may use. Fails unless each slot can have what the
  // policy asks for. It reads the topology only if it has GPUs to deal out, or a CPU for each of
  // `slots`, of which 0 means usual_slots().
  [[nodiscard]] static Result<Binder> open(const BindPolicy& policy, MachinePart part,
                                           uint32_t slots, const std::vector<uint32_t>& allowed);

  // As many ranks as the node has CPUs and GPUs for.
  [[nodiscard]] uint32_t usual_slots() const;
  // For the rank at `position` among the node's `ranks`, which are no more than its slots.
  // kCpusVariable is among them if the rank is bound.
  [[nodiscard]] Variables variables_for(size_t position, size_t ranks) const;
  // None if it is not bound.
  [[nodiscard]] std::vector<uint32_t> cpus_for(size_t position, size_t ranks) const;

 private:
  [[nodiscard]] Result<> check_room(uint32_t slots) const;

  BindPolicy policy_;
  MachinePart part_;
  size_t allowed_ = 0;
  std::vector<Cpu> cpus_;  // this node's part; none if ranks are not bound
  Gpus gpus_;
};

}  // namespace pset::launch
