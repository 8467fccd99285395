#include "directory/layout_worlds.hpp"

#include <algorithm>
#include <set>

#include "base/option_values.hpp"
#include "directory/id_table.hpp"
#include "directory/limits.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kMostCrashes = 1'000'000;

LayoutFault fault_in(std::string_view key, std::string message) {
  return {.key = key, .message = std::move(message)};
}

// Such text goes into a variable or a path.
std::optional<LayoutFault> find_text_fault(std::string_view key, std::string_view text) {
  if (text.size() > kMaxReasonBytes)
    return fault_in(key, fmt::format("it has {} bytes at most", kMaxReasonBytes));
  if (text.find('\0') != std::string_view::npos) return fault_in(key, "it can't hold a null byte");
  return std::nullopt;
}

std::optional<LayoutFault> find_limit_fault(const WorldLimits& limits) {
  if (const auto& most = limits.max_crashes; most && (*most == 0 || *most > kMostCrashes))
    return fault_in("max_crashes", fmt::format("it must be from 1 to {}", kMostCrashes));
  if (const auto& time = limits.retry_for; time && (*time < 0s || *time > std::chrono::years(1)))
    return fault_in("retry_for", "it must be from 0s to a year");
  if (const auto& limit = limits.progress_limit;
      limit && *limit != 0s && (*limit < 1s || *limit > std::chrono::years(1))) {
    return fault_in("progress_limit", "it must be 0s for none, or from 1s to a year");
  }
  if (auto fault = find_text_fault("restart_on", limits.restart_on.value_or(""))) return fault;
  if (const auto statuses = parse_statuses(limits.restart_on.value_or("")); !statuses)
    return fault_in("restart_on", "it " + statuses.error().message);
  return find_text_fault("progress_file", limits.progress_file.value_or(""));
}

// Checks a layout's worlds one by one, each against those before it.
class WorldChecker {
 public:
  explicit WorldChecker(const Layout& layout) : layout_(layout), sets_(layout) {}

  std::optional<LayoutFault> check(uint32_t position) {
    const WorldTerms& terms = layout_.worlds[position];
    if (auto fault = find_fault(terms)) return fault;
    if (!sets_.contains(terms.set))
      return fault_in("set", fmt::format("no set is named {:?}", terms.set));
    if (!names_.insert(terms.set).second)
      return fault_in("set", "an earlier world has the same set");
    for (const LayoutSet* set : sets_.plain_within(terms.set)) {
      if (auto fault = claim(*set, position + 1)) return fault;
    }
    return std::nullopt;
  }

 private:
  std::optional<LayoutFault> claim(const LayoutSet& set, uint32_t number) {
    for (const uint32_t rank : expand(set.ranks)) {
      uint32_t& home = homes_[ProcessId(rank)];
      if (home != 0 && home != number) {
        return fault_in("ranks", fmt::format("rank {} is also in the world {}, and a slot can be "
                                             "in only one world",
                                             rank, layout_.worlds[home - 1].set));
      }
      home = number;
    }
    return std::nullopt;
  }

  const Layout& layout_;
  LayoutSets sets_;
  std::set<std::string_view> names_;
  IdTable<uint32_t> homes_;  // by rank, one more than its world's position
};

}  // namespace

LayoutSets::LayoutSets(const Layout& layout) {
  for (const LayoutSet& set : layout.sets) sets_[set.name] = &set;
}

std::vector<const LayoutSet*> LayoutSets::plain_within(std::string_view name) const {
  std::vector<const LayoutSet*> plain;
  std::set<std::string_view> seen{name};
  for (std::vector unread{name}; !unread.empty();) {
    const LayoutSet* set = sets_.at(unread.back());
    unread.pop_back();
    if (set->parents.empty()) plain.push_back(set);
    for (const std::string& parent : set->parents) {
      if (seen.insert(parent).second) unread.emplace_back(parent);
    }
  }
  return plain;
}

std::optional<LayoutFault> find_fault(const WorldTerms& terms) {
  if (const Result<> name = check_name(terms.set); !name)
    return fault_in("name", name.error().message);
  if (terms.set == "." || terms.set == "..") {
    return fault_in("name",
                    fmt::format("a world's name goes into paths, so it can't be {:?}", terms.set));
  }
  for (const auto& [key, name] :
       {std::pair("program", &terms.program), {"name", &terms.group}, {"like", &terms.model}}) {
    if (const Result<> checked = name->empty() ? Result<>() : check_name(*name); !checked)
      return fault_in(key, checked.error().message);
  }
  if (auto fault = find_text_fault("parameter", terms.parameter)) return fault;
  return find_limit_fault(terms.limits);
}

std::optional<LayoutFault> find_world_fault(const Layout& layout) {
  if (layout.end > JobEnd::kOnRequest) return fault_in("end", "it is not a way to end a job");
  for (const std::string& program : layout.programs) {
    if (const Result<> name = check_name(program); !name)
      return fault_in("programs", name.error().message);
  }
  if (layout.worlds.empty()) return std::nullopt;
  WorldChecker checker(layout);
  for (uint32_t position = 0; position < layout.worlds.size(); ++position) {
    if (std::optional<LayoutFault> fault = checker.check(position)) {
      fault->world = position;
      return fault;
    }
  }
  if (layout.end == JobEnd::kOnRequest ||
      !std::ranges::all_of(layout.worlds, &WorldTerms::service)) {
    return std::nullopt;
  }
  LayoutFault fault = fault_in("service", "a job of only services needs end = \"on-request\"");
  fault.world = layout.worlds.size() - 1;
  return fault;
}

}  // namespace pset
