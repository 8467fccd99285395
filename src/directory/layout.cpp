#include "directory/layout.hpp"

#include <algorithm>
#include <set>
#include <unordered_map>

#include "directory/id_set.hpp"
#include "directory/inheritance.hpp"
#include "directory/layout_worlds.hpp"
#include "directory/limits.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kNameCharacters =
    "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_.-";

uint32_t ranks_through(const Runs& ranks) {
  uint32_t count = 0;
  for (const Run& run : ranks) count = std::max({count, run.first + 1, run.at(run.count - 1) + 1});
  return count;
}

// The ranks, if they are all in range, different, and not among the spares.
Result<IdSet> check_ranks(const Runs& ranks, const IdSet& spares) {
  IdSet seen;
  for (const Run& run : ranks) {
    if (!run.valid()) return fail(PSET_BAD_ARGUMENT, "a run of ranks is empty or out of range");
    if (const uint32_t last = std::max(run.first, run.at(run.count - 1)); last >= kMaxLayoutRanks) {
      return fail(PSET_BAD_ARGUMENT, "rank {} is above {}, the highest that a layout can name",
                  last, kMaxLayoutRanks - 1);
    }
    const uint32_t together = run.stride == 1 ? run.count : 1;
    for (uint32_t position = 0; position < run.count; position += together) {
      if (const auto rank = seen.insert_apart(ProcessId(run.at(position)), together, spares)) {
        return fail(PSET_BAD_ARGUMENT, "rank {} is {}", rank->value,
                    spares.contains(*rank) ? "also listed as a spare" : "listed twice");
      }
    }
  }
  return seen;
}

// Checks a layout's sets one by one, each against those before it.
class SetChecker {
 public:
  SetChecker(IdSet spares, bool stored) : spares_(std::move(spares)), stored_(stored) {}

  std::optional<LayoutFault> check(const LayoutSet& set, size_t position) {
    const auto fault = [&](std::string_view key, std::string message) {
      return LayoutFault{position, key, std::move(message)};
    };
    if (const Result<> name = check_name(set.name); !name) {
      return fault("name", name.error().message);
    }
    if (sizes_.contains(set.name)) return fault("name", "an earlier set has the same name");
    if (position == kMaxSets)
      return fault("name", fmt::format("a job has {} sets at most", kMaxSets));
    if (const Result<> repair = check_repair(set.repair); !repair) {
      return fault("on_failure", repair.error().message);
    }
    const std::string_view key = set.parents.empty() ? "ranks" : "union";
    const Result<uint64_t> size = set.parents.empty() ? check_plain(set) : check_union(set);
    if (!size) return fault(key, size.error().message);
    sizes_[set.name] = *size;
    total_ += *size;
    if (total_ <= kMaxTotalRanks) return std::nullopt;
    return fault(key, fmt::format("all sets together have {} ranks at most", kMaxTotalRanks));
  }

 private:
  Result<uint64_t> check_plain(const LayoutSet& set) {
    if (set.ranks.empty()) return fail(PSET_BAD_ARGUMENT, "a set needs ranks or a union");
    return check_ranks(set.ranks, spares_).map([&](const IdSet& /*ranks*/) {
      named_ = std::max(named_, ranks_through(set.ranks));
      return length(set.ranks);
    });
  }

  // The most ranks that it can have.
  Result<uint64_t> check_union(const LayoutSet& set) {
    if (!set.ranks.empty()) return fail(PSET_BAD_ARGUMENT, "a set has ranks or a union, not both");
    if (++unions_ > kMaxUnions) {
      return fail(PSET_BAD_ARGUMENT, "a job has {} unions at most", kMaxUnions);
    }
    if (Result<> parents = check_parents(set.parents); !parents) {
      return tl::unexpected(parents.error());
    }
    uint64_t size = 0;
    for (const std::string& parent : set.parents) {
      const auto found = sizes_.find(parent);
      if (found == sizes_.end()) {
        return fail(PSET_BAD_ARGUMENT, "no set before this one is named {:?}", parent);
      }
      size += found->second;
    }
    load_ = {load_.parents + set.parents.size(), load_.ranks + size};
    return (stored_ ? Result<>() : load_.check()).map([&] {
      return std::min<uint64_t>(size, named_);
    });
  }

  IdSet spares_;
  bool stored_;
  UnionLoad load_;
  std::unordered_map<std::string_view, uint64_t> sizes_;
  uint64_t total_ = 0;
  uint32_t named_ = 0;
  size_t unions_ = 0;
};

std::optional<LayoutFault> first_fault(const Layout& layout, bool stored) {
  if (layout.startup_limit <= 0s || layout.startup_limit > 24h) {
    return LayoutFault{std::nullopt, "startup_limit", "it must be above 0 and at most 24h"};
  }
  if (layout.meeting_limit < 0s || layout.meeting_limit > 24h) {
    return LayoutFault{std::nullopt, "meeting_limit", "it must be at most 24h, or 0s for none"};
  }
  Result<IdSet> spares = check_ranks(layout.spares, {});
  if (!spares) return LayoutFault{std::nullopt, "spares", spares.error().message};
  SetChecker checker(*std::move(spares), stored);
  for (size_t position = 0; position < layout.sets.size(); ++position) {
    if (auto fault = checker.check(layout.sets[position], position)) return fault;
  }
  return find_world_fault(layout);
}

}  // namespace

Result<> UnionLoad::check() const {
  if (parents > kMaxTotalParents) {
    return fail(PSET_BAD_ARGUMENT, "all unions together have {} parents at most", kMaxTotalParents);
  }
  if (ranks <= kMaxMergedRanks) return {};
  return fail(PSET_BAD_ARGUMENT, "the parents of all unions together have {} ranks at most",
              kMaxMergedRanks);
}

Result<> check_name(std::string_view name) {
  if (name.empty()) return fail(PSET_BAD_ARGUMENT, "a set's name can't be empty");
  if (name.size() > PSET_MAX_NAME) {
    return fail(PSET_BAD_ARGUMENT, "the name {:?}... is longer than {} bytes",
                name.substr(0, PSET_MAX_NAME), PSET_MAX_NAME);
  }
  if (name.find_first_not_of(kNameCharacters) != std::string_view::npos) {
    return fail(PSET_BAD_ARGUMENT, "the name {:?} may hold only letters, digits, _ . and -", name);
  }
  return {};
}

Result<> check_repair(pset_repair repair) {
  const auto number = static_cast<uint32_t>(repair);
  if (number <= PSET_REPAIR_REPLACE_LAUNCH) return {};
  return fail(PSET_BAD_ARGUMENT, "{} is not a way to repair a set", number);
}

Result<> check_parents(std::span<const std::string> parents) {
  if (parents.empty() || parents.size() > kMaxParents) {
    return fail(PSET_BAD_ARGUMENT, "a set is combined from 1 to {} others, not {}", kMaxParents,
                parents.size());
  }
  std::set<std::string_view> seen;
  for (const std::string& parent : parents) {
    if (Result<> name = check_name(parent); !name) return name;
    if (!seen.insert(parent).second) return fail(PSET_BAD_ARGUMENT, "{} is listed twice", parent);
  }
  return {};
}

uint32_t named_ranks(const Layout& layout) {
  uint32_t count = ranks_through(layout.spares);
  for (const LayoutSet& set : layout.sets) count = std::max(count, ranks_through(set.ranks));
  return count;
}

std::optional<LayoutFault> find_fault(const Layout& layout) { return first_fault(layout, false); }

Result<> check_layout(const Layout& layout) {
  const std::optional<LayoutFault> fault = first_fault(layout, true);
  if (!fault) return layout.inherited.empty() ? Result<>() : check_layout(remaining_layout(layout));
  if (fault->world) {
    return fail(PSET_BAD_ARGUMENT, "world {:?}: {}: {}",
                layout.worlds[*fault->world].set.substr(0, PSET_MAX_NAME), fault->key,
                fault->message);
  }
  if (!fault->set) return fail(PSET_BAD_ARGUMENT, "{}: {}", fault->key, fault->message);
  return fail(PSET_BAD_ARGUMENT, "set {:?}: {}: {}",
              layout.sets[*fault->set].name.substr(0, PSET_MAX_NAME), fault->key, fault->message);
}

}  // namespace pset
