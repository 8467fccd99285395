// Counts a Checkup's slow echoes. In each round one goes to every peer, and one to the coordinator:
// directly, or by way of each peer in turn, so that one bad link does not count against it.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/ids.hpp"

namespace pset {

class Trial {
 public:
  Trial(NodeId coordinator, std::vector<NodeId> peers);

  [[nodiscard]] const std::vector<NodeId>& peers() const { return peers_; }
  [[nodiscard]] int rounds() const { return rounds_; }
  // Returns the first hop of this round's echo to the coordinator.
  [[nodiscard]] NodeId begin_round();
  void peer_answered(NodeId peer, bool prompt);
  // `worked` is as in an Echo.
  void coordinator_answered(Time now, NodeId first_hop, bool prompt, Duration worked);
  [[nodiscard]] bool has_reached_coordinator(NodeId first_hop) const;

  // The coordinator is often slow, far more often than the peers, and not for its own work.
  [[nodiscard]] bool finds_gray() const;
  [[nodiscard]] bool is_over() const;

 private:
  struct Path {
    int sent = 0;
    int prompt = 0;
    bool works = false;  // if not, a firewall or a death explains its silence

    [[nodiscard]] double slow_share() const { return 1 - static_cast<double>(prompt) / sent; }
  };
  using Paths = std::map<NodeId, Path>;  // by their first hops
  struct Reading {
    Time at;
    Duration worked;
  };

  static void note_answer(Paths& paths, NodeId first_hop, bool prompt);
  [[nodiscard]] static Path sum(const Paths& paths, size_t fewest_kept);

  NodeId coordinator_;
  std::vector<NodeId> peers_;
  Paths to_peers_;
  Paths to_coordinator_;
  int rounds_ = 0;
  std::optional<Reading> first_;
  Reading last_{};
};

}  // namespace pset
