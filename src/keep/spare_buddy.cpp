#include "keep/spare_buddy.hpp"

#include "base/address.hpp"
#include "keep/deposits.hpp"
#include "keep/log_calls.hpp"
#include "wire/stream.hpp"

namespace pset::keep {
namespace {

// A silent spare holds a copy up for 10 s, so one that has failed is not soon tried again.
constexpr Duration kRest = std::chrono::minutes(1);
constexpr int kMostSparesTried = 2;  // for one part

// Another rack counts most, and then that the spare has our files already. Among many worlds
// each node begins its search half way round the roster, so that the copies spread over all nodes.
std::vector<Address> spares_in(const admin::Status& status, const Settings& settings,
                               std::optional<Address> present) {
  std::vector<std::tuple<bool, bool, Address>> ranked;
  const size_t seats = status.roster.size();
  const size_t first =
      settings.world.empty() ? 0 : status.self.value_or(NodeId()).value + seats / 2;
  for (size_t count = 0; count < seats; ++count) {
    const auto node = static_cast<uint32_t>((first + count) % seats);
    const admin::Seat& seat = status.roster[node];
    if (seat.launched && seat.keeper && seat.keeper != settings.identity.address &&
        !status.drained.test(NodeId(node))) {
      ranked.emplace_back(seat.host.rack == settings.rack, seat.keeper != present, *seat.keeper);
    }
  }
  std::ranges::stable_sort(
      ranked, {}, [](const auto& one) { return std::pair(std::get<0>(one), std::get<1>(one)); });
  std::vector<Address> spares(ranked.size());
  std::ranges::transform(ranked, spares.begin(), [](const auto& one) { return std::get<2>(one); });
  return spares;
}

}  // namespace

Deposit SpareBuddy::offer_of(const Part& part) const {
  return {part, store_.find(part).roles, store_.committed(), Version(world_.value - 1),
          true, settings_.limit_bytes};
}

SpareBuddy::Outcome SpareBuddy::copy(const Part& part, int stop) {
  const Deposit offered = offer_of(part);
  std::optional<Checksum> checksum = store_.find(part).checksum;
  std::string complaint;
  for (int tried = 0; tried < kMostSparesTried; ++tried) {
    const std::optional<Address> spare = choose(part.id);
    if (!spare) break;
    store_.note_peer(part, *spare);
    const auto given = deposit(settings_.identity, *spare, store_, offered, stop);
    if (given && *given) checksum = *given;
    if (given || is_damage(given.error())) break;
    if (give_up(*spare)) {
      complaint = fmt::format("the {} at {} has no second copy of checkpoint {} in memory: {}",
                              settings_.world.empty() ? "spare" : "launcher", to_string(*spare),
                              part.id.number, given.error().message);
    }
  }
  return {checksum ? *checksum : checksum_folder(store_.path_of(part)), complaint};
}

// A later commit may overtake this and make it fail, so a failure counts against no spare.
bool SpareBuddy::mend(const std::vector<uint32_t>& ranks, int stop) {
  const CheckpointId id = store_.committed();
  const std::optional<Address> spare = choose(std::nullopt);
  return spare && std::ranges::all_of(ranks, [&](uint32_t rank) {
           const Part part{id, rank};
           if (!store_.find(part).checksum) return true;
           store_.note_peer(part, *spare);
           return deposit(settings_.identity, *spare, store_, offer_of(part), stop).has_value();
         });
}

// Spares come and go, so they are listed anew for each checkpoint, and if none is named.
std::optional<Address> SpareBuddy::choose(std::optional<CheckpointId> id) {
  const std::lock_guard lock(mutex_);
  const auto best = [&] { return spares_.empty() ? std::nullopt : std::optional(spares_.front()); };
  if (!id || std::exchange(listed_for_, id) != id) {
    const auto status = read_log(settings_, {.roster = true});
    if (status) spares_ = spares_in(*status, settings_, best());
  }
  std::erase_if(given_up_, [](const auto& one) { return one.second <= current_time(); });
  std::erase_if(spares_, [&](Address spare) { return given_up_.contains(spare); });
  return best();
}

bool SpareBuddy::give_up(Address spare) {
  const std::lock_guard lock(mutex_);
  return given_up_.emplace(spare, current_time() + kRest).second;
}

}  // namespace pset::keep
