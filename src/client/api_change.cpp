// The C API's builder of changes. Whatever needs the directory to check is left to the coordinator.
#include <algorithm>
#include <span>

#include "client/handles.hpp"

namespace pset {
namespace {

Result<Runs> checked_members(const uint32_t* members, size_t count) {
  if (!members && count > 0) return null_argument("members");
  if (count > kMaxProcesses) {
    return fail(PSET_BAD_ARGUMENT, "{} members are over the limit of {}", count, kMaxProcesses);
  }
  std::vector<uint32_t> named(members, members + count);
  std::erase_if(named, [](uint32_t id) { return id == PSET_VACANT || id == PSET_ANY_SPARE; });
  std::ranges::sort(named);
  if (const auto repeated = std::ranges::adjacent_find(named); repeated != named.end()) {
    return fail(PSET_BAD_ARGUMENT, "process {} is listed twice", *repeated);
  }
  return to_runs({members, count});
}

Result<SetName> free_name(const char* name) {
  return checked_name(name).map([](std::string&& checked) { return SetName{std::move(checked)}; });
}

Result<> add_edit(pset_change* change, Edit edit, const Result<SetName>& set,
                  const uint32_t* members = nullptr, size_t count = 0) {
  if (!change) return null_argument("change");
  if (!set) return tl::unexpected(set.error());
  Result<Runs> runs = checked_members(members, count);
  if (!runs) return tl::unexpected(runs.error());
  edit.set = *set;
  edit.members = std::move(*runs);
  const std::lock_guard lock(change->mutex);
  if (!change->publications.empty()) {
    return fail(PSET_BAD_ARGUMENT, "a change can't be edited once it has been published");
  }
  change->publish.edits.push_back(std::move(edit));
  return {};
}

pset_status edit_set(pset_change* change, Edit edit, const char* name, uint64_t version,
                     const uint32_t* members, size_t count) {
  return guarded([&] {
    return add_edit(change, std::move(edit), checked_set_name(name, version), members, count);
  });
}

Result<Edit> combination(pset_combination how, const char* const* parents, const uint64_t* versions,
                         size_t count) {
  static constexpr EditKind kKinds[] = {EditKind::kUnion, EditKind::kIntersection,
                                        EditKind::kDifference};
  if (static_cast<unsigned>(how) >= std::size(kKinds)) {
    return fail(PSET_BAD_ARGUMENT, "{} is not a combination", static_cast<int>(how));
  }
  if (count == 0) return fail(PSET_BAD_ARGUMENT, "a combination needs at least one parent");
  if (!parents) return null_argument("parents");
  if (!versions) return null_argument("versions");
  Edit edit{kKinds[how]};
  for (size_t position = 0; position < count; ++position) {
    Result<SetName> parent = checked_set_name(parents[position], versions[position]);
    if (!parent) return tl::unexpected(parent.error());
    edit.parents.push_back(std::move(*parent));
  }
  return edit;
}

}  // namespace
}  // namespace pset

using namespace pset;

pset_change* pset_change_new(void) {
  return guarded_or<pset_change*>(nullptr, [] { return new pset_change; });
}

void pset_change_free(pset_change* change) { delete change; }

pset_status pset_change_create(pset_change* change, const char* name, const uint32_t* members,
                               size_t count, pset_repair repair) {
  return guarded([&]() -> Result<> {
    if (static_cast<unsigned>(repair) > PSET_REPAIR_REPLACE_LAUNCH) {
      return fail(PSET_BAD_ARGUMENT, "{} is not a kind of repair", static_cast<int>(repair));
    }
    return add_edit(change, {.kind = EditKind::kCreate, .repair = repair}, free_name(name), members,
                    count);
  });
}

pset_status pset_change_combine(pset_change* change, const char* name, pset_combination how,
                                const char* const* parents, const uint64_t* versions,
                                size_t count) {
  return guarded([&] {
    return combination(how, parents, versions, count).and_then([&](Edit&& edit) {
      edit.inherits_repair = true;
      return add_edit(change, std::move(edit), free_name(name));
    });
  });
}

pset_status pset_change_delete(pset_change* change, const char* name, uint64_t version) {
  return edit_set(change, {EditKind::kDelete}, name, version, nullptr, 0);
}

pset_status pset_change_add(pset_change* change, const char* name, uint64_t version,
                            const uint32_t* members, size_t count) {
  return edit_set(change, {EditKind::kAdd}, name, version, members, count);
}

pset_status pset_change_remove(pset_change* change, const char* name, uint64_t version,
                               const uint32_t* members, size_t count) {
  return edit_set(change, {EditKind::kRemove}, name, version, members, count);
}

pset_status pset_change_replace(pset_change* change, const char* name, uint64_t version,
                                uint32_t rank, uint32_t member) {
  return edit_set(change, {.kind = EditKind::kReplace, .rank = rank}, name, version, &member, 1);
}
