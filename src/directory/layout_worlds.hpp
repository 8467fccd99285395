// The rules for declared worlds, in a layout and in `pset start`.
#pragma once

#include <unordered_map>

#include "directory/layout.hpp"

namespace pset {

// A layout's sets by name. The layout must outlive it, and its sets must have passed their checks.
class LayoutSets {
 public:
  explicit LayoutSets(const Layout& layout);

  [[nodiscard]] bool contains(std::string_view name) const { return sets_.contains(name); }
  // The set itself, or for a union the sets with ranks that it follows, each once.
  [[nodiscard]] std::vector<const LayoutSet*> plain_within(std::string_view name) const;

 private:
  std::unordered_map<std::string_view, const LayoutSet*> sets_;
};

// The first thing wrong with the terms. Its key is as in the layout file.
[[nodiscard]] std::optional<LayoutFault> find_fault(const WorldTerms& terms);
// The same for the worlds of a layout whose sets are sound.
[[nodiscard]] std::optional<LayoutFault> find_world_fault(const Layout& layout);

}  // namespace pset
