// Takes the dead out of every set, and gives their ranks, and vacant ones, to spares.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "directory/id_table.hpp"
#include "planning/draft.hpp"
#include "planning/spares.hpp"

namespace pset {

// Plans one epoch's repairs. Unions are left to follow their parents.
class Repair {
 public:
  struct Verdict {
    std::vector<Enlisted> enlisted;
    size_t unfilled = 0;  // places that need a spare, and got none
    // The wall time at which a rank that has crashed too often may be filled again.
    std::optional<Duration> next_chance;
  };

  // `departed` are those who have left since the view's sets were last repaired. The draft may have
  // created sets, with any of the dead in them, but has edited none. All must outlive this.
  Repair(const Directory& directory, Draft& draft, const IdSet& departed);

  [[nodiscard]] Verdict run(SparePicker& spares, Duration wall_time) &&;

 private:
  // A set's ranks that are vacant or held by the dead.
  struct Damage {
    std::string_view name;
    pset_repair repair;
    Holes holes;
  };
  struct Group {
    Order order;
    std::vector<ProcessId> formers;  // rising
  };

  void inspect(const Set& set, const HoleFinder& finder);
  void inspect(std::string_view name, const Draft::Working& created);
  // Its ranks are given up for good, and use no spare.
  [[nodiscard]] bool has_left(ProcessId process) const;
  void note(Damage damage);
  // Leaves vacant all places of the declared worlds that these spares can't make whole.
  void put_off_worlds_beyond(SparePicker& spares, Duration wall_time);
  // Each of those groups is one place, whose crashes bar some nodes.
  [[nodiscard]] bool fill_all_or_none(const std::vector<Group>& barred, SparePicker& spares);
  void note_chance(Duration wall_time);
  [[nodiscard]] std::vector<Group> group_places(Duration wall_time);
  // Fills those places of the group for which their world has room on a node of its own, and takes
  // them out of the group.
  void fill_within_worlds(Group& group, SparePicker& spares);
  // The world's nodes that had such a spare when this was first asked.
  [[nodiscard]] const std::set<NodeId>& nodes_with_room(const WorldRecord& world, const Need& need,
                                                        SparePicker& spares);
  void fill(const std::vector<Group>& groups, SparePicker& spares);
  void fill(const Group& group, std::optional<NodeId> node, SparePicker& spares);
  void seat_latecomers(const Group& group, SparePicker& spares);
  void mend(Damage damage);

  const Directory& directory_;
  Draft& draft_;
  const IdSet& departed_;
  std::vector<Damage> damage_;
  Needs needs_;
  // A place is all the ranks that one process held in sets that replace.
  std::vector<ProcessId> formers_;  // who held the places
  IdTable<Slot> fillings_;          // 0 if there is no such place
  std::map<std::pair<std::string_view, Need>, std::set<NodeId>> nodes_with_room_;
  Verdict verdict_;
};

}  // namespace pset
