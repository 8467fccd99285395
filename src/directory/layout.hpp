// The first sets of a job, named by rank in launch 0.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/runs.hpp"
#include "directory/world_terms.hpp"

namespace pset {

struct LayoutSet {
  std::string name;
  Runs ranks;                        // empty for a union
  std::vector<std::string> parents;  // a union's, each listed before it
  pset_repair repair = PSET_REPAIR_REPLACE;
  std::optional<std::string> family;  // of its processes, as they name it in pset_use_family()
  PSET_FIELDS(name, ranks, parents, repair, family)
};

// A world that an earlier run has finished. The job knows it as ended, and gives it no set.
struct FinishedWorld {
  WorldTerms terms;
  uint32_t ranks = 0;
  PSET_FIELDS(terms, ranks)
};

// A world that an earlier run has had: see inheritance.hpp.
struct InheritedWorld {
  WorldTerms terms;
  uint32_t ranks = 0;
  bool was_started = false;      // by `pset start`, so the layout does not declare it
  bool has_finished = false;     // it does not run again
  bool has_flushed = false;      // so a folder without an index is not that of a first run
  bool has_lost_output = false;  // that it won't print again, since it goes on from a checkpoint
  [[nodiscard]] bool valid() const { return ranks <= kMaxProcesses; }
  PSET_FIELDS(terms, ranks, was_started, has_finished, has_flushed, has_lost_output)
};

// The first process to attach as rank r gets the id r + 1, so these sets stay a few runs long.
struct Layout {
  std::vector<LayoutSet> sets;
  Runs spares;  // ranks in no set that wait as spares, as do all ranks above the highest named
  Duration startup_limit = std::chrono::seconds(60);  // counted from the first attach
  // Members who have not come to a meeting so long after it opened are replaced; 0 for never.
  Duration meeting_limit{};
  std::vector<WorldTerms> worlds;  // each names one of the sets
  JobEnd end = JobEnd::kAfterWorlds;
  std::vector<FinishedWorld> finished;    // from remaining_layout(), or in a log of format 8
  std::vector<InheritedWorld> inherited;  // from `pset init --after`
  std::vector<std::string> programs;      // names for --program that only `pset start` uses

  // A job that does not has at most one world, whose end is the job's.
  [[nodiscard]] bool declares_worlds() const {
    return !worlds.empty() || !finished.empty() || end == JobEnd::kOnRequest;
  }
  PSET_FIELDS(sets, spares, startup_limit, meeting_limit, worlds, end, finished, inherited,
              programs)
};

// Names the first thing wrong with it.
[[nodiscard]] Result<> check_layout(const Layout& layout);
[[nodiscard]] Result<> check_name(std::string_view name);
[[nodiscard]] Result<> check_repair(pset_repair repair);
// The names in a union, intersection or difference: valid, different, and not too many.
[[nodiscard]] Result<> check_parents(std::span<const std::string> parents);

// What it takes to merge all unions anew: their parents, and the sizes of those, added up.
struct UnionLoad {
  size_t parents = 0;
  size_t ranks = 0;
  [[nodiscard]] Result<> check() const;
};

// One more than the highest rank that it names; 0 if it names none.
[[nodiscard]] uint32_t named_ranks(const Layout& layout);

// check_layout's finding, with its place.
struct LayoutFault {
  std::optional<size_t> set;  // a position in Layout::sets
  std::string_view key;       // as in the layout file
  std::string message;
  std::optional<size_t> world;  // a position in Layout::worlds, if the fault is there
};
// Unlike check_layout, which stored layouts must pass, it also checks the UnionLoad.
[[nodiscard]] std::optional<LayoutFault> find_fault(const Layout& layout);

}  // namespace pset
