// The sets at one epoch. The daemon and libpset keep theirs by applying the same changes.
#pragma once

#include <array>
#include <memory>
#include <string_view>
#include <vector>

#include "directory/set.hpp"

namespace pset {

struct Lineage;

// A copy is cheap, and is not affected by changes to the original, even in another thread.
class View {
  struct Name;

 public:
  [[nodiscard]] Epoch epoch() const { return epoch_; }
  // Null if there is no such set now.
  [[nodiscard]] SetPointer find(std::string_view name) const;
  // The highest version that the name has had, deleted or not; 0 if none.
  [[nodiscard]] Version last_version(std::string_view name) const;
  // The one that it gets next: one more, unless versions have been skipped since.
  [[nodiscard]] Version next_version(std::string_view name) const;
  // PSET_CONFLICT if the set has been deleted, or is at another version.
  [[nodiscard]] Result<> check_current(const SetName& set) const;
  // The entry that made its last version.
  [[nodiscard]] Index last_index(std::string_view name) const;
  // How many meetings have held on the set's current version.
  [[nodiscard]] uint64_t meetings(std::string_view name) const;
  // And on all of the name's versions.
  [[nodiscard]] uint64_t all_meetings(std::string_view name) const;
  // In byte order of their names. It sorts them on each call.
  [[nodiscard]] std::vector<SetPointer> sets() const;
  // Calls `visit(const SetPointer&)` for each set, in an order that is the same on every replica.
  template <class Visit>
  void for_each(Visit visit) const {
    for_each_name([&](const Name& name) {
      if (!name.deleted) visit(name.last);
    });
  }
  // How many names have ever been used.
  [[nodiscard]] size_t name_count() const { return name_count_; }
  // Over the sets that exist.
  struct Totals {
    size_t sets = 0;
    size_t ranks = 0;
    size_t vacancies = 0;
  };
  [[nodiscard]] const Totals& totals() const { return totals_; }
  // Only the first call after a union was made or deleted walks the sets. It lasts until the next.
  [[nodiscard]] const Lineage& lineage() const;

  // Fails if a union lacks one of its parents, as in no log that a Planner wrote.
  [[nodiscard]] Result<> check_unions() const;

  // Takes the change's `sets`, `met` and `skip`. After an error the view is as it was.
  [[nodiscard]] Result<> apply(Index index, const Change& change);
  // What a change is about to replace. Nothing if it has meetings or a new name.
  using Undo = std::vector<Name>;
  [[nodiscard]] std::optional<Undo> undo_of(const Change& change) const;
  // Takes that change back. It must have begun the present epoch, and nothing may have followed it.
  void revert(const Undo& undo);

  // The whole view as bytes, for a process that has just come.
  [[nodiscard]] std::string snapshot() const;
  [[nodiscard]] static Result<View> from_snapshot(std::string_view bytes);

  struct Encoded {
    std::string snapshot;
    PSET_FIELDS(snapshot)
  };
  [[nodiscard]] Encoded encoded() const { return {snapshot()}; }
  [[nodiscard]] static View decoded(const Encoded& encoded);

 private:
  struct Name {
    uint64_t hash = 0;
    SetPointer last;  // without its members, if deleted
    uint64_t meetings = 0;
    bool deleted = false;
    uint64_t earlier_meetings = 0;  // on the versions before
  };
  struct LazyLineage;
  // A hash table cut into shared pieces, so that changing a copied view copies just three of them.
  static constexpr size_t kFanout = 32;
  using Bucket = std::vector<Name>;  // in order of hash
  using Branch = std::array<std::shared_ptr<Bucket>, kFanout>;
  using Root = std::array<std::shared_ptr<Branch>, kFanout>;

  [[nodiscard]] const Name* look_up(std::string_view name) const;
  [[nodiscard]] Result<Name> changed(const SetChange& change, Index index) const;
  void store(Name name);
  void count(const Name& name, int sign);

  template <class Visit>
  void for_each_name(Visit visit) const {
    if (!root_) return;
    for (const auto& branch : *root_) {
      if (!branch) continue;
      for (const auto& bucket : *branch) {
        if (!bucket) continue;
        for (const Name& name : *bucket) visit(name);
      }
    }
  }

  Epoch epoch_;
  Version floor_;  // new versions are above it
  std::shared_ptr<Root> root_;
  size_t name_count_ = 0;
  Totals totals_;
  std::shared_ptr<LazyLineage> lineage_;  // null if there has been no union
};

}  // namespace pset
