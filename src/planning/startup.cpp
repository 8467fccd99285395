#include "planning/startup.hpp"

#include <algorithm>

#include "directory/family.hpp"
#include "directory/needs.hpp"

namespace pset {
namespace {

bool claims(const Attach& attach, uint32_t rank, const Directory& directory) {
  return attach.label.launch == 0 && rank < directory.layout_ranks() && !attach.spare &&
         attach.previous == ProcessId();
}

}  // namespace

Startup::Startup(const Directory& directory) : directory_(directory) {
  const Layout& layout = directory.layout();
  for_each_number(layout.spares, [&](uint32_t rank) { spares_.insert(id_of_rank(rank)); });
  for (const LayoutSet& set : layout.sets) {
    if (directory.view().last_version(set.name) != Version()) continue;
    waiting_.push_back({set});
    for_each_number(set.ranks, [&](uint32_t rank) { listed_.insert(id_of_rank(rank)); });
  }
  index_waiting();
}

void Startup::index_waiting() {
  awaited_.clear();
  awaiting_unions_.clear();
  for (size_t position = 0; position < waiting_.size(); ++position) {
    const LayoutSet& set = waiting_[position].set;
    awaited_.insert(set.name);
    for (const std::string& parent : set.parents) awaiting_unions_.try_emplace(parent, position);
  }
}

Result<Attached> Startup::admit(const Request& request, const Attach& attach) const {
  if (request.node.value >= kMaxNodes) {
    return fail(PSET_BAD_ARGUMENT, "there is no node {}", request.node.value);
  }
  if (attach.contact.size() > PSET_MAX_CONTACT) {
    return fail(PSET_BAD_ARGUMENT, "a contact has {} bytes at most, not {}", PSET_MAX_CONTACT,
                attach.contact.size());
  }
  if (directory_.processes().live_count() >= kMaxProcesses) {
    return fail(PSET_SYSTEM_ERROR, "a job has at most {} processes at one time", kMaxProcesses);
  }
  if (const Place place = place_of(attach, attach.label.rank); place != Place::kOutsideLayout) {
    return Attached{request.id,     id_of_rank(attach.label.rank), request.node, attach.label,
                    attach.contact, place == Place::kSpare};
  }
  const ProcessId fresh = fresh_id();
  if (fresh.value > kMaxProcessId) {
    return fail(PSET_SYSTEM_ERROR, "the job has used all of its {} process ids", kMaxProcessId);
  }
  return Attached{request.id, fresh, request.node, attach.label, attach.contact, true};
}

Startup::Place Startup::place_of(const Attach& attach, uint32_t rank) const {
  const ProcessId kept = id_of_rank(rank);
  if (!claims(attach, rank, directory_) || !directory_.processes().is_unused(kept)) {
    return Place::kOutsideLayout;
  }
  const bool idle_slot = !listed_.contains(kept) && is_launched(attach.family);
  return spares_.contains(kept) || idle_slot ? Place::kSpare : Place::kMember;
}

bool Startup::is_late(const Attach& attach, uint32_t rank) const {
  return claims(attach, rank, directory_) &&
         directory_.processes().departure(id_of_rank(rank)) == Cause::kNeverCame;
}

ProcessId Startup::fresh_id() const {
  return std::max(directory_.processes().highest(), ProcessId(directory_.layout_ranks())).next();
}

uint32_t Startup::like_followers(const Attach& attach) const {
  const uint32_t rank = attach.label.rank;
  const auto is_short = [](const std::string& contact) {
    return contact.size() <= PSET_MAX_CONTACT;
  };
  const bool fit = std::ranges::all_of(attach.contacts, is_short) &&
                   directory_.live_count() + attach.followers < kMaxProcesses &&
                   fresh_id().value + attach.followers <= kMaxProcessId &&
                   attach.followers <= UINT32_MAX - rank;
  if (!fit || attach.previous != ProcessId()) return 0;
  const Place place = place_of(attach, rank);
  uint32_t count = 0;
  const bool late = is_late(attach, rank);
  const auto is_alike = [&](uint32_t next) {
    return place_of(attach, next) == place && is_late(attach, next) == late;
  };
  while (count < attach.followers && is_alike(rank + count + 1)) ++count;
  return count;
}

bool Startup::is_under_way() const { return !waiting_.empty() && directory_.first_attach_time(); }

// A set that has been made lacks none of its ranks.
template <class Visit>
void Startup::for_each_missing(Visit visit) const {
  if (waiting_.empty()) return;
  for (WordNumber word; word <= word_of(ProcessId(directory_.layout_ranks())); word = word.next())
    visit(word, listed_.word(word) & directory_.processes().unused_in(word));
}

Runs Startup::missing() const {
  Runs ids;
  for_each_missing([&](WordNumber word, uint64_t bits) {
    for (; bits != 0; bits &= bits - 1) append(ids, id_at(word, std::countr_zero(bits)).value);
  });
  return ids;
}

size_t Startup::missing_count() const {
  size_t count = 0;
  for_each_missing([&](WordNumber /*word*/, uint64_t bits) { count += std::popcount(bits); });
  return count;
}

bool Startup::is_ready(Waiting& waiting, const Draft& draft) const {
  auto& [set, runs, ranks] = waiting;
  for (; runs < set.ranks.size(); ++runs, ranks = 0) {
    for (; ranks < set.ranks[runs].count; ++ranks) {
      if (directory_.processes().is_unused(id_of_rank(set.ranks[runs].at(ranks)))) return false;
    }
  }
  return std::ranges::all_of(set.parents, [&](const auto& parent) { return draft.exists(parent); });
}

void Startup::make_ready_sets(Draft& draft) {
  for (Waiting& waiting : waiting_) {
    const LayoutSet& set = waiting.set;
    if (!is_ready(waiting, draft)) continue;
    draft.create(set.name, first_list(directory_, set), set.repair, set.parents);
  }
  if (draft.working().empty()) return;
  std::erase_if(waiting_, [&](const Waiting& made) { return draft.was_created(made.set.name); });
  index_waiting();
}

IdSet Startup::awaited_members() const {
  IdSet members;
  for (const Waiting& waiting : waiting_) {
    for (const Slot slot : first_list(directory_, waiting.set)) members.insert(owner(slot));
  }
  return members;
}

const std::string* Startup::union_awaiting(const std::string& parent) const {
  const auto found = awaiting_unions_.find(parent);
  return found == awaiting_unions_.end() ? nullptr : &waiting_[found->second].set.name;
}

void Startup::rehearse(Draft& draft) const {
  for (const Waiting& waiting : waiting_) {
    const LayoutSet& set = waiting.set;
    if (!set.parents.empty()) continue;
    Slots slots = first_list(directory_, set);
    const auto to_come = [&](Slot slot) { return directory_.processes().is_unused(owner(slot)); };
    const bool lacks_some = std::erase_if(slots, to_come) != 0;
    // Those who have yet to come keep it from being empty.
    if (lacks_some && set.repair == PSET_REPAIR_SHRINK) continue;
    if (!slots.empty()) draft.create(set.name, std::move(slots), set.repair);
  }
}

}  // namespace pset
