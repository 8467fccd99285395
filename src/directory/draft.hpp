// One epoch in the making: the sets that it changes, as plain lists over an unchanged view.
#pragma once

#include <map>
#include <string>
#include <unordered_set>
#include <vector>

#include "directory/view.hpp"

namespace pset {

class Draft {
 public:
  struct Working {
    Slots slots;
    pset_repair repair = PSET_REPAIR_REPLACE;
    std::vector<std::string> parents;
    bool created = false;  // in this draft
    bool deleted = false;
  };
  using WorkingSets = std::map<std::string, Working, std::less<>>;

  // `max_effort` bounds the slots that it reads and copies: past it, follow_unions() gives up.
  explicit Draft(const View& view, size_t max_effort = SIZE_MAX)
      : view_(view), max_effort_(max_effort) {}

  [[nodiscard]] const View& view() const { return view_; }
  [[nodiscard]] const WorkingSets& working() const { return working_; }
  [[nodiscard]] bool exists(std::string_view name) const;
  [[nodiscard]] bool was_created(std::string_view name) const;
  // The parents of a set that exists; none unless it is a union.
  [[nodiscard]] const std::vector<std::string>& parents(std::string_view name) const;
  // The names of the unions that exist. They stay valid until the draft changes its unions.
  [[nodiscard]] std::vector<std::string_view> unions() const;
  // A copy of the list of a set that exists.
  [[nodiscard]] Slots read(std::string_view name);

  // A union's list is left to follow_unions().
  void create(const std::string& name, Slots slots, pset_repair repair,
              std::vector<std::string> parents = {});
  // Gives a set that exists a new version, whether or not its list is then changed.
  Working& edit(std::string_view name);
  void erase(std::string_view name);
  // Brings up to date each union that descends from a changed set.
  void follow_unions();

  void spend(size_t slots) { effort_ += slots; }
  [[nodiscard]] bool exhausted() const { return effort_ > max_effort_; }

  // One new version for each set that was created or edited.
  [[nodiscard]] std::vector<SetChange> finish() &&;

 private:
  [[nodiscard]] const Working* find(std::string_view name) const;
  void follow(std::string_view name, std::unordered_set<std::string_view>& followed);
  [[nodiscard]] Slots merge(const std::vector<std::string>& parents, size_t expected_size);
  [[nodiscard]] SetChange describe(const std::string& name, Working set) const;

  const View& view_;
  WorkingSets working_;
  size_t effort_ = 0;
  size_t max_effort_;
};

}  // namespace pset
