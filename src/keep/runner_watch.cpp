// How a Runner makes sure that its ranks' parts of the committed checkpoint keep their second copy.
// A copy can be removed or damaged, and a spare can be lost, all without a restart of the world.
#include "keep/runner.hpp"

namespace pset::keep {
namespace {

constexpr uint64_t kPausesBetweenLooks = 10;  // at the roster
constexpr uint64_t kLooksBetweenQuestions = 5;

}  // namespace

void Runner::watch_copies() {
  for (uint64_t pauses = 1; threads_.pause(); ++pauses) {
    if (pauses % kPausesBetweenLooks != 0) continue;
    std::optional<CheckpointId> id;
    std::map<uint32_t, std::optional<Address>> buddies;
    step([&] {
      id = last_commit_;
      buddies = machine_.copied_ranks();
    });
    if (!id) continue;
    // A restart does not wait for anybody to read the second copies, so that is done now.
    const uint64_t look = pauses / kPausesBetweenLooks;
    const Check check = look == 1 && id->version != set_.version ? Check::kBytes
                        : look % kLooksBetweenQuestions == 0     ? Check::kFiles
                                                                 : Check::kHolder;
    std::map<Holder, std::vector<uint32_t>> held;
    for (const auto& [rank, buddy] : buddies) {
      const std::optional<Address> spare = spare_buddy_.holder_of({*id, rank});
      held[{spare ? spare : buddy, spare || !buddy, buddy.has_value()}].push_back(rank);
    }
    for (const auto& [holder, ranks] : held) {
      for (const uint32_t rank : find_lost_copies(holder, *id, ranks, check))
        step([&] { machine_.lost_copy({*id, rank}); });
    }
  }
}

// A buddy in the world that has gone is not our business, since the world then restarts.
std::vector<uint32_t> Runner::find_lost_copies(const Holder& holder, CheckpointId id,
                                               const std::vector<uint32_t>& ranks, Check check) {
  if (holder.is_spare) {
    const std::optional<std::vector<Address>> spares = spare_buddy_.spares(holder.has_buddies);
    if (!spares || (spares->empty() && !holder.has_buddies)) return {};
    if (std::ranges::count(*spares, holder.address) == 0) return ranks;
  }
  if (check == Check::kHolder || !holder.address) return {};
  const auto ask_holder = [&, stop = threads_.stop_descriptor()](const List& list) {
    return holder.is_spare ? spare_buddy_.ask(*holder.address, list, stop)
                           : ask(settings_.identity, *holder.address, store_.world(), list, stop);
  };
  // One rank at a time, since an answer must come within seconds. The holder remembers any damage.
  for (size_t next = 0; check == Check::kBytes && next < ranks.size(); ++next) {
    if (store_.committed() != id) return {};
    std::ignore = ask_holder({id, {{ranks[next], 1}}});
  }
  const Result<Held> held = ask_holder({.id = id, .looks_for_files = true});
  if (!held) return holder.is_spare && is_refusal(held.error()) ? ranks : std::vector<uint32_t>();
  std::vector<uint32_t> lost;
  if (held->committed <= id)
    std::ranges::set_difference(ranks, expand(held->ranks), std::back_inserter(lost));
  return lost;
}

}  // namespace pset::keep
