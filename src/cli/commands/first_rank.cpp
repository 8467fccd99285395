#include "cli/commands/first_rank.hpp"

#include <thread>

#include "cli/commands/empty_watch.hpp"
#include "cli/daemons.hpp"
#include "cli/failure.hpp"
#include "cli/output.hpp"
#include "wire/stream.hpp"

namespace pset::cli {

using admin::SlotsBefore;

uint32_t agree_on_first_rank(const std::filesystem::path& dir, admin::Status status, uint32_t slots,
                             const Layout& layout, Duration patience) {
  const uint32_t node = status.self.value_or(NodeId()).value;
  const uint32_t ranks = named_ranks(layout);
  const Time deadline = current_time() + layout.startup_limit / 2;
  EmptyWatch others(dir, patience, std::max<Duration>(patience / 16, kPollInterval));
  for (Time heard = current_time(); current_time() < deadline;) {
    if (!status.slots_before || status.ended) break;
    const SlotsBefore known = *status.slots_before;
    if (known.own_are_known && (known.nodes == node || known.slots >= ranks)) break;
    const bool has_just_told =
        !known.own_are_known && admin::call(dir, admin::Submit{DeclareSlots{slots}});
    if (!has_just_told) std::this_thread::sleep_for(kPollInterval);
    Result<admin::Status> next = admin::call(dir, admin::GetStatus{});
    if (next) status = std::move(*next);
    std::optional<Error> trouble;
    if (!next) trouble = next.error();
    if (next && !status.in_touch) trouble = others.look(status).lost;
    if (!trouble) heard = current_time();
    if (trouble && current_time() - heard >= patience) throw Failure(*trouble);
  }
  // Once the layout's sets exist, every slot that comes is a spare.
  const SlotsBefore before = status.slots_before.value_or(SlotsBefore());
  const uint32_t first = before.slots + (node - before.nodes) * slots;
  if (status.slots_before && node + 1 == status.roster_size && first + slots < ranks) {
    progress(fmt::format("the layout has {} ranks, and the slots of all {} nodes hold only {}",
                         ranks, status.roster_size, first + slots));
  }
  return first;
}

}  // namespace pset::cli
