// The C API's reads of views and sets in hand. A NULL handle reads as an empty one.
#include "base/hash.hpp"
#include "client/handles.hpp"

namespace pset {
namespace {

const Set& set_of(const pset_set* set) {
  static const Set kEmpty;
  return set ? *set->set : kEmpty;
}

const std::vector<SetPointer>& sets_of(const pset_view* view) {
  static const std::vector<SetPointer> kEmpty;
  return view ? view->view->listed() : kEmpty;
}

// The caller's array, which takes what fits and counts the rest.
template <class Number>
struct Filler {
  Number* array;
  size_t capacity;
  size_t count = 0;

  void add(Number number) {
    if (array && count < capacity) array[count] = number;
    ++count;
  }
};

}  // namespace
}  // namespace pset

using namespace pset;

void pset_view_free(pset_view* view) { delete view; }

uint64_t pset_view_epoch(const pset_view* view) { return view ? view->view->epoch().value : 0; }

size_t pset_view_count(const pset_view* view) {
  return guarded_or(size_t{0}, [&] { return sets_of(view).size(); });
}

const char* pset_view_name(const pset_view* view, size_t index) {
  return index < pset_view_count(view) ? sets_of(view)[index]->id.name.c_str() : nullptr;
}

uint64_t pset_view_version(const pset_view* view, const char* name) {
  const SetPointer set = view && name ? view->view->find(name) : nullptr;
  return set ? set->id.version.value : 0;
}

pset_status pset_view_set(const pset_view* view, const char* name, pset_set** set) {
  return guarded([&]() -> Result<> {
    if (!set) return null_argument("set");
    *set = nullptr;
    if (!view) return null_argument("view");
    if (!name) return null_argument("name");
    SetPointer found = view->view->find(name);
    if (!found) {
      return fail(PSET_NOT_FOUND, "epoch {} has no set named {:?}", pset_view_epoch(view),
                  std::string_view(name));
    }
    *set = new pset_set{std::move(found), view->provenance};
    return {};
  });
}

size_t pset_view_sets_of(const pset_view* view, uint32_t member, size_t* indexes, size_t capacity) {
  return guarded_or(size_t{0}, [&] {
    Filler<size_t> found{indexes, capacity};
    const std::vector<SetPointer>& sets = sets_of(view);
    for (size_t index = 0; index < sets.size() && member != PSET_VACANT; ++index) {
      if (sets[index]->members.rank_of(ProcessId(member))) found.add(index);
    }
    return found.count;
  });
}

void pset_set_free(pset_set* set) { delete set; }
const char* pset_set_name(const pset_set* set) { return set_of(set).id.name.c_str(); }
uint64_t pset_set_version(const pset_set* set) { return set_of(set).id.version.value; }
uint64_t pset_set_epoch(const pset_set* set) { return set_of(set).epoch.value; }
uint32_t pset_set_size(const pset_set* set) { return set_of(set).members.size(); }
uint32_t pset_set_vacancies(const pset_set* set) { return set_of(set).members.vacancies(); }
uint64_t pset_set_meetings(const pset_set* set) { return set ? set->past.meetings : 0; }
int64_t pset_set_committed(const pset_set* set) {
  return set ? set->past.committed : PSET_NO_VALUE;
}
int pset_set_is_history(const pset_set* set) { return set && set->history; }

int64_t pset_set_rank(const pset_set* set, uint32_t member) {
  if (member == PSET_VACANT) return -1;
  return guarded_or(int64_t{-1}, [&] {
    const std::optional<uint32_t> rank = set_of(set).members.rank_of(ProcessId(member));
    return rank ? int64_t{*rank} : -1;
  });
}

uint32_t pset_set_member(const pset_set* set, uint32_t rank) {
  return rank < pset_set_size(set) ? set_of(set).members.at(rank).value : PSET_VACANT;
}

size_t pset_set_members(const pset_set* set, uint32_t* members, size_t capacity) {
  if (!members || capacity == 0) return pset_set_size(set);
  return guarded_or(size_t{0}, [&] {
    Filler<uint32_t> all{members, capacity};
    set_of(set).members.tree().for_each_slot(
        [&](uint32_t /*rank*/, Slot slot) { all.add(holder(slot).value); });
    return all.count;
  });
}

int64_t pset_set_translate(const pset_set* from, uint32_t rank, const pset_set* to) {
  return pset_set_rank(to, pset_set_member(from, rank));
}

size_t pset_set_diff(const pset_set* from, const pset_set* to, uint32_t* ranks, size_t capacity) {
  return guarded_or(size_t{0}, [&] {
    const std::vector<uint32_t> before = expand(set_of(from).members.runs());
    const std::vector<uint32_t> after = expand(set_of(to).members.runs());
    Filler<uint32_t> changed{ranks, capacity};
    for (uint32_t rank = 0; rank < after.size(); ++rank) {
      if (rank >= before.size() || before[rank] != after[rank]) changed.add(rank);
    }
    return changed.count;
  });
}

uint64_t pset_set_stamp(const pset_set* set) {
  if (!set) return 0;
  uint64_t stamp = hash_bytes(set->set->id.name, set->provenance.job.value);
  for (const uint64_t part :
       {set->set->id.version.value, set->set->digest, set->provenance.meeting}) {
    stamp = hash_number(part, stamp);
  }
  return stamp;
}
