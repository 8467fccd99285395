#include "keep/spare_buddy.hpp"

#include <poll.h>

#include "base/address.hpp"
#include "keep/deposits.hpp"
#include "keep/threads.hpp"
#include "wire/stream.hpp"

namespace pset::keep {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRosterAge = 500ms;        // for a copy
constexpr Duration kWatchedRosterAge = 2s;    // between copies
constexpr Duration kStep = 50ms;              // time is counted in these, so a suspension is not
constexpr Duration kShortPatience = 3s;       // well within the wait for a job's last commit
constexpr Duration kFailureMemory = 1min;     // so long a spare that has failed is tried last
constexpr size_t kMostSparesTried = 16;       // for one part
constexpr size_t kMostSilentSparesTried = 2;  // of those

bool is_readable(int descriptor) {
  pollfd watched{descriptor, POLLIN};
  return poll(&watched, 1, 0) > 0;
}

}  // namespace

Result<std::optional<Checksum>> SpareBuddy::copy(const Part& part, Fallback fallback, int stop) {
  const bool has_buddies = fallback == Fallback::kBuddy;
  note_holder(part, std::nullopt);
  std::shared_ptr<const Launchers> launchers = settings_.launchers->get(settings_, kRosterAge);
  if (!launchers) return fail(PSET_UNREACHABLE, "the daemon has not named the other launchers");
  const Store::Entry entry = store_.find(part);
  std::vector<Address> spares = rank_spares(*launchers, has_buddies, entry.peers);
  if (spares.empty() && !has_buddies)
    spares = rank_spares(*settings_.launchers->get(settings_, {}), has_buddies, entry.peers);
  spares.resize(std::min(spares.size(), kMostSparesTried));

  const Deposit offered{part, entry.roles, store_.committed(), Version(world_.value - 1),
                        true, has_buddies};
  Result<std::optional<Checksum>> outcome;
  size_t silences = 0;
  for (const Address spare : spares) {
    const bool has_choice = fallback != Fallback::kNone || spare != spares.back();
    Result<std::optional<Checksum>> given = fail(PSET_UNREACHABLE, "it does not answer");
    if (fallback == Fallback::kNone || !has_been_silent(spare)) {
      store_.note_peer(part, spare);
      const Ending ending = call(spare, has_choice, stop, [&](Result<Link> link) {
        given = link ? deposit(*link, store_, offered) : tl::unexpected(link.error());
      });
      if (given) {
        note_holder(part, spare);
        const std::optional<Checksum> known = *given ? *given : entry.checksum;
        return known ? *known : checksum_folder(store_.path_of(part));
      }
      if (is_damage(given.error()) || is_readable(stop)) return given;
      if (ending == Ending::kEvicted || is_refusal(given.error())) continue;  // it has gone
      if (ending == Ending::kSilent) given = fail(PSET_UNREACHABLE, "it does not answer");
      const std::lock_guard lock(mutex_);
      failures_[spare] = {current_time(), ending == Ending::kSilent};
      silences += ending == Ending::kSilent ? 1 : 0;
    }
    outcome = fail(given.error().status, "{}: {}", to_string(spare), given.error().message);
    if (silences == kMostSilentSparesTried) break;
  }
  return outcome;
}

std::optional<Address> SpareBuddy::holder_of(const Part& part) const {
  const std::lock_guard lock(mutex_);
  const auto found = holders_.find(part);
  return found == holders_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<std::vector<Address>> SpareBuddy::spares(bool has_buddies) {
  const auto launchers = settings_.launchers->get(settings_, kWatchedRosterAge);
  if (!launchers || launchers->has_job_ended) return std::nullopt;
  return rank_spares(*launchers, has_buddies, {});
}

Result<Held> SpareBuddy::ask(Address spare, const List& list, int stop) {
  Result<Held> held;
  std::ignore = call(spare, false, stop, [&](Result<Link> link) {
    held = link ? keep::ask(*link, store_.world(), list) : tl::unexpected(link.error());
  });
  return held;
}

SpareBuddy::Ending SpareBuddy::call(Address spare, bool is_impatient, int stop,
                                    const std::function<void(Result<Link>)>& talk) {
  std::atomic<bool> is_linked = false;
  const Threads own;  // for its stop
  const std::future<void> talking = std::async(std::launch::async, [&] {
    Result<Link> link = Link::dial(settings_.identity, spare, own.stop_descriptor());
    is_linked = link.has_value();
    talk(std::move(link));
  });
  Ending ending = Ending::kByItself;
  for (Duration waited{}; talking.wait_for(kStep) != std::future_status::ready; waited += kStep) {
    const auto launchers = settings_.launchers->get(settings_, kRosterAge);
    const bool is_silent = !is_linked && waited >= kShortPatience;
    if (ending != Ending::kEvicted) ending = is_silent ? Ending::kSilent : Ending::kByItself;
    if (launchers && !launchers->contains(spare)) ending = Ending::kEvicted;
    if (ending == Ending::kEvicted || (is_silent && is_impatient) || is_readable(stop)) own.stop();
  }
  return ending;
}

std::vector<Address> SpareBuddy::rank_spares(const Launchers& launchers, bool has_buddies,
                                             std::set<Address> likely) {
  const std::lock_guard lock(mutex_);
  if (present_) likely = {*present_};
  const Time long_ago = current_time() - kFailureMemory;
  std::erase_if(failures_, [&](const auto& one) { return one.second.at < long_ago; });
  std::vector<Address> spares =
      launchers.holders_for({settings_.identity.address, settings_.rack}, has_buddies, likely);
  std::stable_partition(spares.begin(), spares.end(),
                        [&](Address one) { return !failures_.contains(one); });
  return spares;
}

bool SpareBuddy::has_been_silent(Address spare) const {
  const std::lock_guard lock(mutex_);
  const auto found = failures_.find(spare);
  return found != failures_.end() && found->second.was_silent;
}

void SpareBuddy::note_holder(const Part& part, std::optional<Address> spare) {
  const CheckpointId committed = store_.committed();
  const std::lock_guard lock(mutex_);
  std::erase_if(holders_, [&](const auto& held) {
    return held.first.rank == part.rank && (held.first.id != committed || held.first == part);
  });
  if (!spare) return;
  holders_[part] = *spare;
  present_ = spare;
  failures_.erase(*spare);
}

}  // namespace pset::keep
