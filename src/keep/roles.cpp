#include "keep/roles.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "directory/holders.hpp"

namespace pset::keep {
namespace {

// The MPI library reports a lost link in a set whose name begins so.
constexpr std::string_view kLinkReport = "pset-lost.";

// The places of `role` in the sets that `other` knows.
std::map<uint64_t, uint32_t> places_known_to(const Role& other, const Role& role) {
  std::map<uint64_t, uint32_t> places = role.places;
  std::erase_if(places, [&](const auto& place) {
    return !std::ranges::binary_search(other.sets, place.first);
  });
  return places;
}

bool reaches_beyond(const Set& set, const WorldBounds& bounds) {
  bool has_outsider = bounds.spanning_sets.contains(set.id.name);
  if (!has_outsider)
    holders_of(set.members).for_each_apart(bounds.members, [&](ProcessId) { has_outsider = true; });
  return has_outsider;
}

}  // namespace

Role role_in(const View& view, ProcessId process, uint32_t program,
             const std::optional<WorldBounds>& bounds) {
  Role role{program};
  view.for_each([&](const SetPointer& set) {
    if (set->id.name.starts_with(kLinkReport)) return;
    const std::optional<uint32_t> rank = set->members.rank_of(process);
    if (rank && bounds && reaches_beyond(*set, *bounds)) return;
    const uint64_t name = role.sets.emplace_back(hash_bytes(set->id.name));
    if (rank) role.places[name] = *rank;
  });
  std::ranges::sort(role.sets);
  return role;
}

bool fits(const Role& then, const Role& now) {
  const std::map<uint64_t, uint32_t> lasting = places_known_to(now, then);
  return then.program == now.program && lasting == places_known_to(then, now) &&
         (lasting == then.places || lasting == now.places);
}

}  // namespace pset::keep
