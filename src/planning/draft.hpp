// One epoch in the making, over an unchanged view. The sets that it creates or edits are plain
// lists. Those that it only mends stay runs, so a repair's work follows its deaths and not its
// sets' sizes.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_set>
#include <vector>

#include "directory/lineage.hpp"
#include "directory/view.hpp"
#include "planning/effort.hpp"
#include "planning/holes.hpp"

namespace pset {

class Draft {
 public:
  struct Mended {
    Holes holes;
    std::vector<Splice> splices;
    Members list;
  };
  struct Working {
    Slots slots;
    pset_repair repair = PSET_REPAIR_REPLACE;
    std::vector<std::string> parents;
    bool created = false;  // in this draft
    bool deleted = false;
    std::optional<Mended> mended;  // in place of `slots`

    [[nodiscard]] size_t size() const { return mended ? mended->list.size() : slots.size(); }
  };
  using WorkingSets = std::map<std::string, Working, std::less<>>;

  // It adds its work to `spent`. Once it has added over `limit`, follow_unions() and finish() give
  // up.
  Draft(const View& view, Effort& spent, std::optional<Effort> limit = std::nullopt)
      : view_(view), spent_(spent), most_spent_(limit ? spent + *limit : SIZE_MAX) {}

  [[nodiscard]] const View& view() const { return view_; }
  [[nodiscard]] const WorkingSets& working() const { return working_; }
  [[nodiscard]] bool exists(std::string_view name) const;
  [[nodiscard]] bool was_created(std::string_view name) const;
  // The parents of a set that exists; none unless it is a union.
  [[nodiscard]] const std::vector<std::string>& parents(std::string_view name) const;
  // The unions that exist.
  [[nodiscard]] const std::set<std::string_view>& unions() const { return lineage().unions; }
  // One of the unions that have this parent, if there is any.
  [[nodiscard]] std::optional<std::string_view> follower(const std::string& parent) const;
  [[nodiscard]] UnionLoad union_load() const;
  // A copy of the list of a set that exists, and has not been mended.
  [[nodiscard]] Slots read(std::string_view name);

  // A union's list is left to follow_unions().
  void create(const std::string& name, Slots slots, pset_repair repair,
              std::vector<std::string> parents = {});
  // Gives a set that exists a new version, whether or not its list is then changed.
  Working& edit(std::string_view name);
  // The same, with these holes filled. No edit() or mend() of that set may come before or after.
  void mend(std::string_view name, Holes holes);
  void erase(std::string_view name);
  // Brings up to date each union that descends from a changed set.
  void follow_unions();

  void spend(Effort effort) { spent_ += effort; }
  [[nodiscard]] bool exhausted() const { return spent_ > most_spent_; }

  // One new version for each set that was created or edited. It uses up their lists.
  [[nodiscard]] std::vector<SetChange> finish();

 private:
  // Names point into the view, or at the keys of working_.
  using Names = std::unordered_set<std::string_view>;

  [[nodiscard]] const Lineage& lineage() const { return lineage_ ? *lineage_ : view_.lineage(); }
  [[nodiscard]] Lineage& own_lineage();
  void mark_followers(std::string_view name, Names& stale);
  [[nodiscard]] const Working* find(std::string_view name) const;
  void follow(std::string_view name, Names& stale);
  WorkingSets::iterator add_mended(std::string_view name, Holes holes);
  [[nodiscard]] std::optional<Holes> inherit_holes(const Set& set);
  [[nodiscard]] Slots merge(const std::vector<std::string>& parents, size_t expected_size);
  [[nodiscard]] SetChange describe(const std::string& name, Working set);

  const View& view_;
  WorkingSets working_;
  std::optional<Lineage> lineage_;  // once this draft has made or deleted a union
  Names changed_;                   // since unions last followed
  Effort& spent_;
  Effort most_spent_;
};

}  // namespace pset
