// The layout's part in planning: who gets which id, and when each of its sets is made.
#pragma once

#include <optional>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "directory/directory.hpp"
#include "directory/id_set.hpp"
#include "planning/draft.hpp"

namespace pset {

class Startup {
 public:
  // `directory` must outlive it.
  explicit Startup(const Directory& directory);

  // Gives a new process its id and its role.
  [[nodiscard]] Result<Attached> admit(const Request& request, const Attach& attach) const;
  // How many of its followers would get the next ids, and the same role.
  [[nodiscard]] uint32_t like_followers(const Attach& attach) const;
  // Whether it comes to take that rank of the layout, which has been given up on.
  [[nodiscard]] bool is_late(const Attach& attach, uint32_t rank) const;

  // Whether the start-up limit runs: some process has attached, and some set waits for a rank.
  [[nodiscard]] bool is_under_way() const;
  // The ids of the ranks that the waiting sets lack, in rising order.
  [[nodiscard]] Runs missing() const;
  [[nodiscard]] size_t missing_count() const;
  // Creates the sets that lack no rank, with their dead still in them, and the unions of those.
  void make_ready_sets(Draft& draft);

  // Whether a set of this name has yet to be made.
  [[nodiscard]] bool awaits(const std::string& name) const { return awaited_.contains(name); }
  // Those who are to be in such a set.
  [[nodiscard]] IdSet awaited_members() const;
  // A union that has yet to be made from `parent`; null if there is none.
  [[nodiscard]] const std::string* union_awaiting(const std::string& parent) const;
  // For a draft that is thrown away: creates the sets that wait, from the ranks that have come.
  void rehearse(Draft& draft) const;

 private:
  struct Waiting {
    LayoutSet set;
    size_t runs_complete = 0;  // so many of its runs, and ranks of the next, have been seen to come
    uint32_t ranks_complete = 0;
  };

  enum class Place { kMember, kSpare, kOutsideLayout };

  [[nodiscard]] Place place_of(const Attach& attach, uint32_t rank) const;
  [[nodiscard]] ProcessId fresh_id() const;
  // Calls `visit(WordNumber, uint64_t bits)`.
  template <class Visit>
  void for_each_missing(Visit visit) const;
  void index_waiting();
  [[nodiscard]] bool is_ready(Waiting& waiting, const Draft& draft) const;

  const Directory& directory_;
  IdSet spares_;
  IdSet listed_;  // the ids of the ranks that waiting sets name
  std::vector<Waiting> waiting_;
  std::unordered_set<std::string> awaited_;
  std::unordered_map<std::string, size_t> awaiting_unions_;  // by parent; positions in waiting_
};

}  // namespace pset
