// Which spares can take whose place.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "directory/directory.hpp"
#include "directory/id_set.hpp"

namespace pset {

// Spares of one kind can take the same places.
struct Kind {
  uint32_t launch = 0;
  Family family;
  auto operator<=>(const Kind&) const = default;
};
[[nodiscard]] Kind kind_of(const Directory& directory, ProcessId process);

// What a spare must have. Each part that is absent allows any.
struct Need {
  std::optional<uint32_t> launch;
  std::optional<Family> family;
  bool some_family = false;  // any but 0
  bool own_process = false;  // no spare will do: see Needs::latecomer()
  auto operator<=>(const Need&) const = default;

  // Calls `visit(Value&)` for each kind that meets it.
  template <class Value, class Visit>
  void for_each_match(std::map<Kind, Value>& kinds, Visit visit) const {
    if (own_process) return;
    for (auto item = kinds.lower_bound({launch.value_or(0)}); item != kinds.end(); ++item) {
      const Kind& kind = item->first;
      if (launch && kind.launch != *launch) return;
      if (family ? kind.family == *family : !some_family || kind.family != Family())
        visit(item->second);
    }
  }
};

// The id that the first process to attach as one of the layout's ranks gets.
[[nodiscard]] inline ProcessId id_of_rank(uint32_t rank) { return ProcessId(rank + 1); }

// The first list of a layout's set that is not a union, with its dead and its missing still in it.
// A rank that died and was replaced in an earlier set goes to the same spare here.
[[nodiscard]] Slots first_list(const Directory& directory, const LayoutSet& set);

// The family of all of these that have attached; nothing if none has, or they differ.
[[nodiscard]] std::optional<Family> common_family(const Directory& directory, const Slots& slots);

// The one test of which spare may go where, for repairs, publishes, drains and `pset status`.
//
// The ranks of a family that has died out are left to the next family, unless they are launchers'
// slots or the layout names that family. A rank that never came is of launch 0, and of the family
// of its set: the one that the layout gives, or else that of the set's members or of its last ones.
// Where those are of several families, any will do. Unless the layout gives one, a program that
// holds no rank yet overrules that with a process that has the rank's own label.
//
// A set of which nobody came in time may be a late program's. So each of its ranks waits for its
// own process, unless the layout or those latecomers name a family, or the job is the launchers'.
// Nor does it wait if just one named family holds no rank: that is the late program.
class Needs {
 public:
  // `directory` must outlive it, and not change meanwhile.
  explicit Needs(const Directory& directory);

  // `member` has, or had, a rank in this set, which takes spares.
  void note(ProcessId member, std::string_view set, pset_repair repair);
  // One spare takes all of a member's ranks, so the strictest of the noted sets counts, and of the
  // layout's sets that have yet to be made.
  [[nodiscard]] Need in_place_of(ProcessId member);
  [[nodiscard]] Need beside(ProcessId member, std::string_view set, pset_repair repair);
  // To join a set that has no member.
  [[nodiscard]] Need of_newcomer(std::string_view set);
  // The spare that has attached under the label of this rank, which never came; 0 if none has.
  [[nodiscard]] ProcessId latecomer(ProcessId member);

 private:
  struct Relations {
    const LayoutSet* awaited = nullptr;  // if the set has yet to be made
    std::vector<std::string_view> followers;
  };
  struct Kinship {
    bool known = false;            // some member has attached
    std::optional<Family> family;  // unless they differ
  };

  // The spares of families that hold no rank, such as a program that has started late.
  struct Strangers {
    std::map<Family, uint32_t> spares;  // of every family
    std::optional<Family> first;
    std::map<ProcessId, Family> by_rank;        // by the id that was kept for the rank in its label
    std::map<ProcessId, ProcessId> latecomers;  // by the same, of every family
  };

  [[nodiscard]] Need need(std::optional<Family> family, std::optional<uint32_t> launch) const;
  [[nodiscard]] std::map<std::string_view, Relations>& relations();
  [[nodiscard]] Kinship kinship_within(std::string_view set);
  [[nodiscard]] std::optional<Family> declared_family(std::string_view set) const;
  [[nodiscard]] bool is_late(std::string_view set);
  [[nodiscard]] std::optional<Family> family_in(std::string_view set);
  [[nodiscard]] std::optional<Family> family_around(std::string_view set);
  [[nodiscard]] const Strangers& strangers();

  const Directory& directory_;
  IdSet bound_;  // to their launch
  bool knows_awaited_ = false;
  std::map<ProcessId, Family> adopted_;   // by ranks that never came
  std::map<ProcessId, Family> declared_;  // the same, from the layout
  std::map<ProcessId, Family> guessed_;   // the same, from sets that tell no family
  IdSet awaited_;                         // those of them that take no spare
  std::map<std::string, bool, std::less<>> late_;
  std::optional<std::map<std::string_view, Relations>> relations_;
  std::map<std::string, Kinship, std::less<>> kinships_;
  std::optional<Strangers> strangers_;
};

}  // namespace pset
