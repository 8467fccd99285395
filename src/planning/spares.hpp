// Which spare to use next.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "directory/id_set.hpp"
#include "directory/needs.hpp"

namespace pset {

// Places that should be filled from one node.
struct Order {
  Need need;
  size_t count = 1;
  std::optional<NodeId> home;   // where they were
  std::optional<CrashBar> bar;  // only for a single place
};

// Hands out the spares for one change, each once. Those on doubtful nodes go last, and those on
// barred nodes never. Among the rest an order gets the node with the fewest spares that has enough:
// an idle one for a node that is lost, and otherwise one that is in use already. Lower ids go
// first, which keeps lists regular.
class SparePicker {
 public:
  SparePicker(const Directory& directory, const Bitmap& late, Duration wall_time)
      : directory_(directory), late_(late), wall_time_(wall_time), barred_(directory.drained()) {}

  // These two come before any is taken.
  void bar(const Bitmap& nodes) { barred_.merge(nodes); }
  void bar_late_nodes() { bar(late_); }

  // Fewer than were ordered if no more are left. They come from `wished` if that still has enough.
  [[nodiscard]] std::vector<ProcessId> take(const Order& order,
                                            std::optional<NodeId> wished = std::nullopt);
  // How many spares meet the need, if none has been taken yet.
  [[nodiscard]] size_t count(const Need& need);
  // Whether the node could meet all of these orders, and no other node is less doubtful.
  [[nodiscard]] bool can_meet(NodeId node, const std::vector<Order>& orders);
  // The best node that could meet all of these orders, which have one home. It takes nothing.
  [[nodiscard]] std::optional<NodeId> node_for_all(const std::vector<Order>& orders);
  // Takes a given spare. False if it has been taken.
  bool reserve(ProcessId spare) { return taken_.insert(spare); }
  // The same, but not from a barred node.
  [[nodiscard]] bool take(ProcessId spare) {
    return !barred_.test(node_of(spare)) && reserve(spare);
  }

 private:
  // One node's spares that meet one need. The order of the members is that of preference.
  struct Offer {
    Doubt doubt;
    bool idle = false;  // the node has only spares
    size_t count = 0;
    ProcessId lowest;
    NodeId node;
    auto operator<=>(const Offer&) const = default;
  };
  struct Lot {
    Offer offer;
    Runs spares;  // falling, as is each run
  };
  struct Market {
    std::map<NodeId, Lot> lots;
    std::set<Offer> offers;
  };

  void take_stock();
  void stock(ProcessId first, uint32_t count);
  [[nodiscard]] Market& market_for(const Need& need);
  [[nodiscard]] NodeId node_of(ProcessId spare) const;
  [[nodiscard]] bool is_idle(NodeId node) const;
  [[nodiscard]] bool wants_idle_node(std::optional<NodeId> home, size_t count) const;
  [[nodiscard]] std::optional<NodeId> choose(const Market& market, const Order& order, size_t count,
                                             std::optional<NodeId> wished) const;

  const Directory& directory_;
  const Bitmap& late_;
  Duration wall_time_;
  Bitmap barred_;
  // These are made when first needed.
  std::map<Kind, Runs> kinds_;       // each run is of neighbours on one node
  std::vector<uint32_t> spares_on_;  // by node
  std::map<Need, Market> markets_;
  IdSet taken_;
};

}  // namespace pset
