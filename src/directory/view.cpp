#include "directory/view.hpp"

#include <algorithm>
#include <forward_list>
#include <mutex>

#include "base/hash.hpp"
#include "directory/lineage.hpp"
#include "directory/unshare.hpp"

namespace pset {
namespace {

// A clock that is behind the last skip still gives the floor its last 14 digits. A fixed step
// would be taken again by the next skip, if this one's entry were lost.
Version floor_after(Version floor, VersionSkip skip) {
  constexpr uint64_t kLap = 100'000'000'000'000;
  if (skip.beyond > floor) return skip.beyond;
  return Version(skip.beyond.value + ((floor.value - skip.beyond.value) / kLap + 1) * kLap);
}

struct PackedName {
  PackedSet last;
  uint64_t meetings = 0;
  bool deleted = false;
  uint64_t earlier_meetings = 0;
  PSET_FIELDS(last, meetings, deleted, earlier_meetings)
};

struct Snapshot {
  Epoch epoch;
  std::vector<PackedName> names;
  Version floor;
  PSET_FIELDS(epoch, names, floor)
};

}  // namespace

struct View::LazyLineage {
  std::once_flag made;
  std::forward_list<std::string> names;
  Lineage lineage;
};

const Lineage& View::lineage() const {
  static const Lineage kNone;
  if (!lineage_) return kNone;
  std::call_once(lineage_->made, [&] {
    for_each([&](const SetPointer& set) {
      if (set->parents.empty()) return;
      lineage_->lineage.add_union(lineage_->names.emplace_front(set->id.name), set->parents);
    });
  });
  return lineage_->lineage;
}

Result<> View::check_unions() const {
  for (const auto& [parent, followers] : lineage().followers) {
    if (find(parent)) continue;
    return fail(PSET_BAD_ARGUMENT, "the union {:?} lacks its parent {:?}", followers.front(),
                parent);
  }
  return {};
}

void View::count(const Name& name, int sign) {
  if (name.deleted) return;
  totals_.sets += sign;
  totals_.ranks += sign * int64_t{name.last->members.size()};
  totals_.vacancies += sign * int64_t{name.last->members.vacancies()};
}

const View::Name* View::look_up(std::string_view name) const {
  const uint64_t hash = hash_bytes(name);
  const Branch* branch = root_ ? (*root_)[hash % kFanout].get() : nullptr;
  const Bucket* bucket = branch ? (*branch)[hash / kFanout % kFanout].get() : nullptr;
  if (bucket == nullptr) return nullptr;
  for (const Name& candidate : *bucket) {
    if (candidate.hash == hash && candidate.last->id.name == name) return &candidate;
  }
  return nullptr;
}

void View::store(Name name) {
  const std::string& text = name.last->id.name;
  name.hash = hash_bytes(text);
  Branch& branch = unshare(unshare(root_)[name.hash % kFanout]);
  Bucket& bucket = unshare(branch[name.hash / kFanout % kFanout]);
  auto place = std::ranges::lower_bound(bucket, name.hash, {}, &Name::hash);
  while (place != bucket.end() && place->hash == name.hash && place->last->id.name != text) ++place;
  const bool known = place != bucket.end() && place->hash == name.hash;
  const std::vector<std::string>& parents = name.last->parents;
  if (known ? place->last != name.last && place->last->parents != parents : !parents.empty()) {
    lineage_ = std::make_shared<LazyLineage>();
  }
  count(name, 1);
  if (known) {
    count(*place, -1);
    *place = std::move(name);
  } else {
    bucket.insert(place, std::move(name));
    ++name_count_;
  }
}

SetPointer View::find(std::string_view name) const {
  const Name* found = look_up(name);
  return found && !found->deleted ? found->last : nullptr;
}

Version View::last_version(std::string_view name) const {
  const Name* found = look_up(name);
  return found ? found->last->id.version : Version();
}

Result<> View::check_current(const SetName& set) const {
  if (!find(set.name)) return fail(PSET_CONFLICT, "{} has been deleted", set.name);
  const Version last = last_version(set.name);
  if (set.version == last) return {};
  return fail(PSET_CONFLICT, "{} is at version {}, not {}", set.name, last.value,
              set.version.value);
}

Version View::next_version(std::string_view name) const {
  return std::max(last_version(name), floor_).next();
}

Index View::last_index(std::string_view name) const {
  const Name* found = look_up(name);
  return found ? found->last->index : Index();
}

uint64_t View::meetings(std::string_view name) const {
  const Name* found = look_up(name);
  return found ? found->meetings : 0;
}

uint64_t View::all_meetings(std::string_view name) const {
  const Name* found = look_up(name);
  return found ? found->earlier_meetings + found->meetings : 0;
}

std::vector<SetPointer> View::sets() const {
  std::vector<SetPointer> all;
  for_each([&](const SetPointer& set) { all.push_back(set); });
  std::ranges::sort(
      all, {}, [](const SetPointer& set) -> auto& { return set->id.name; });
  return all;
}

Result<View::Name> View::changed(const SetChange& change, Index index) const {
  const Name* before = look_up(change.set.name);
  const Set* last = before ? before->last.get() : nullptr;
  if (change.deleted) {
    if (last == nullptr) {
      return fail(PSET_BAD_ARGUMENT, "an entry deletes the unknown set {:?}", change.set.name);
    }
    return Name{.last = std::make_shared<Set>(Set{last->id, last->epoch, last->index}),
                .deleted = true};
  }
  const Version version = last ? last->id.version : Version();
  if (change.set.version != std::max(version, floor_).next()) {
    return fail(PSET_BAD_ARGUMENT, "{} can't follow version {}", to_string(change.set),
                version.value);
  }
  return pset::next_version(last, change, index, epoch_.next()).map([](SetPointer set) {
    return Name{.last = std::move(set)};
  });
}

Result<> View::apply(Index index, const Change& change) {
  std::vector<Name> names;
  names.reserve(change.sets.size());
  for (const SetChange& set : change.sets) {
    Result<Name> name = changed(set, index);
    if (!name) return tl::unexpected(name.error());
    name->earlier_meetings = all_meetings(set.set.name);
    names.push_back(*std::move(name));
  }
  for (Name& name : names) store(std::move(name));
  if (!names.empty()) epoch_ = epoch_.next();
  if (change.skip) floor_ = floor_after(floor_, *change.skip);

  for (const Met& met : change.met) {
    const Name* name = look_up(met.set.name);
    if (name && !name->deleted && name->last->id.version == met.set.version) {
      store({.last = name->last,
             .meetings = met.meeting,
             .earlier_meetings = name->earlier_meetings});
    }
  }
  return {};
}

std::optional<View::Undo> View::undo_of(const Change& change) const {
  if (!change.met.empty() || change.skip) return std::nullopt;
  Undo undo;
  for (const SetChange& set : change.sets) {
    const Name* name = look_up(set.set.name);
    if (name == nullptr) return std::nullopt;
    undo.push_back(*name);
  }
  return undo;
}

void View::revert(const Undo& undo) {
  for (const Name& name : undo) store(name);
  epoch_ = epoch_.previous();
}

std::string View::snapshot() const {
  Snapshot snapshot{.epoch = epoch_, .floor = floor_};
  for_each_name([&](const Name& name) {
    snapshot.names.push_back(
        {pack(*name.last), name.meetings, name.deleted, name.earlier_meetings});
  });
  return encode(snapshot);
}

Result<View> View::from_snapshot(std::string_view bytes) {
  const Result<Snapshot> snapshot = decode<Snapshot>(bytes);
  if (!snapshot) return tl::unexpected(snapshot.error());
  View view;
  view.epoch_ = snapshot->epoch;
  view.floor_ = snapshot->floor;
  for (const PackedName& name : snapshot->names) {
    Result<SetPointer> set = unpack(name.last);
    if (!set) return tl::unexpected(set.error());
    view.store({.last = *std::move(set),
                .meetings = name.meetings,
                .deleted = name.deleted,
                .earlier_meetings = name.earlier_meetings});
  }
  return view;
}

View View::decoded(const Encoded& encoded) {
  Result<View> view = from_snapshot(encoded.snapshot);
  codec::require(view && view->check_unions());
  return *std::move(view);
}

}  // namespace pset
