#include "keep/machine.hpp"

#include <algorithm>

#include "base/duration.hpp"

namespace pset::keep {
namespace {

using Fate = MemoryCheckpoint::Fate;

constexpr size_t kMostRunsNamed = 8;

// What a node gives to the second fence.
struct Findings {
  Runs missing;
  bool misfit = false;
  PSET_FIELDS(missing, misfit)
};

std::string name_missing(std::vector<uint32_t> ranks) {
  std::ranges::sort(ranks);
  Runs missing = to_runs(ranks);
  const bool many = missing.size() > kMostRunsNamed;
  if (many) missing.resize(kMostRunsNamed);
  return fmt::format("no live node has a sound copy for {} {}{}",
                     ranks.size() == 1 ? "rank" : "ranks", format_ranges(missing),
                     many ? " and more" : "");
}

}  // namespace

std::string describe(const MemoryCheckpoint& checkpoint) {
  const char* deed = checkpoint.fate == Fate::kCommitted ? "committed"
                     : checkpoint.fate == Fate::kDropped ? "could not keep"
                                                         : "starts without";
  return fmt::format("{} {} checkpoint {} in memory{}{}", to_string(checkpoint.world), deed,
                     checkpoint.id.number, checkpoint.why.empty() ? "" : ": ", checkpoint.why);
}

std::string Machine::describe_lack(CheckpointId id, const std::string& why) {
  return fmt::format("checkpoint {} in memory lacks a second copy: {}", id.number, why);
}

Machine::Machine(World world, Holdings holdings, Fits fits)
    : world_(std::move(world)), holdings_(std::move(holdings)), fits_(std::move(fits)) {
  for (const uint32_t rank : world_.ranks) ranks_[rank];
}

std::vector<Effect> Machine::flush() {
  if (phase_ == Phase::kVerifying && unverified_ == 0) give_inventory();
  end_fetching();
  if (fetcher_) fetcher_->flush(now_, effects_);
  if (phase_ == Phase::kCopying) end_copying();
  // A root may settle a round by itself, which lets calls go on.
  for (std::optional<uint64_t> served; phase_ == Phase::kRunning && served != round_;) {
    served = round_;
    for (auto& [rank, state] : ranks_) serve_call(rank, state);
    report();
  }
  start_transfers();
  return std::exchange(effects_, {});
}

std::optional<Checksum> Machine::checksum_of(const Part& part) const {
  const auto held = holdings_.find(part);
  return held == holdings_.end() ? std::nullopt : held->second;
}

std::optional<int64_t> Machine::unsettled(uint32_t rank) const {
  const std::optional<Transfer>& open = ranks_.at(rank).open;
  return open && open->id != committed_ ? std::optional(open->id.number) : std::nullopt;
}

std::optional<int64_t> Machine::unsettled() const {
  std::optional<int64_t> lowest = INT64_MAX;
  for (const uint32_t rank : world_.ranks) lowest = std::min(lowest, unsettled(rank));
  return lowest;
}

std::map<uint32_t, std::optional<Address>> Machine::copied_ranks() const {
  std::map<uint32_t, std::optional<Address>> copied;
  for (const auto& [rank, state] : ranks_) {
    if (!state.repair) copied[rank] = buddy_of(rank);
  }
  return copied;
}

std::vector<Address> Machine::neighbours() const {
  std::vector<Address> nodes = placement_.children;
  if (placement_.parent) nodes.push_back(*placement_.parent);
  return nodes;
}

void Machine::drop_if(const std::function<bool(const Part&)>& is_doomed) {
  std::erase_if(holdings_, [&](const auto& held) {
    if (!is_doomed(held.first)) return false;
    effects_.emplace_back(Drop{held.first});
    return true;
  });
}

// ---- Restoring ----

void Machine::recalled(std::optional<MemoryCheckpoint> last) {
  phase_ = Phase::kVerifying;
  // No earlier world can commit any more.
  drop_if(
      [&](const Part& part) { return !last || last->fate == Fate::kLost || part.id != last->id; });
  if (last) {
    recalled_ = {.id = last->id, .ranks = last->ranks, .fate = last->fate};
    if (last->fate == Fate::kCommitted) recalled_->why = last->why;
  }
  unverified_ = holdings_.size();
  for (const auto& [part, checksum] : holdings_) effects_.emplace_back(Verify{part});
}

void Machine::verified(const Part& part, const Result<Checksum>& checksum) {
  --unverified_;
  if (checksum && *checksum == checksum_of(part)) return;
  drop_if([&](const Part& held) { return held == part; });
}

void Machine::give_inventory() {
  phase_ = Phase::kListing;
  Inventory inventory{world_.address, world_.rack, to_runs(world_.ranks),
                      recalled_,      {},          world_.slots};
  for (const auto& [part, checksum] : holdings_) append(inventory.held, part.rank);
  effects_.emplace_back(Give{encode(inventory)});
}

void Machine::gathered(const std::vector<std::string_view>& parts) {
  phase_ == Phase::kListing ? begin_fetching(parts) : agree(parts);
}

void Machine::begin_fetching(const std::vector<std::string_view>& parts) {
  std::vector<Inventory> nodes;
  for (const std::string_view part : parts) {
    if (Result<Inventory> node = decode<Inventory>(part)) nodes.push_back(std::move(*node));
  }
  placement_ = place(std::move(nodes), world_.ranks, world_.size);
  if (!placement_.last) return start_ranks();
  if (!placement_.loss.empty()) return give_up(placement_.loss);
  phase_ = Phase::kFetching;
  const CheckpointId id = committed_.emplace(placement_.last->id);
  std::vector<uint32_t> lacking = world_.ranks;
  std::erase_if(lacking, [&](uint32_t rank) { return holdings_.contains({id, rank}); });
  fetcher_.emplace(id, lacking, placement_, streams_for(world_.slots));
}

void Machine::surveyed(const std::vector<Peer>& peers) {
  if (fetcher_) fetcher_->surveyed(peers);
}

void Machine::answered(Address peer, const Result<Runs>& held) {
  if (fetcher_) fetcher_->answered(peer, held);
}

void Machine::end_fetching() {
  const std::optional<Runs> missing = fetcher_ ? fetcher_->missing() : std::nullopt;
  if (!missing) return;
  fetcher_.reset();
  phase_ = Phase::kAgreeing;
  const bool misfit = std::ranges::any_of(holdings_, [&](const auto& held) {
    return ranks_.contains(held.first.rank) && !fits_(held.first);
  });
  effects_.emplace_back(Give{encode(Findings{*missing, misfit})});
}

void Machine::agree(const std::vector<std::string_view>& parts) {
  PSET_ASSERT(phase_ == Phase::kAgreeing && committed_);
  std::vector<uint32_t> missing;
  for (const std::string_view part : parts) {
    const Result<Findings> findings = decode<Findings>(part);
    PSET_ASSERT(findings.has_value());
    if (findings->misfit) return give_up(kMisfit);
    for_each_number(findings->missing, [&](uint32_t rank) { missing.push_back(rank); });
  }
  missing.empty() ? restore(*committed_) : give_up(name_missing(std::move(missing)));
}

// The world's first round gives every part two copies again.
void Machine::restore(CheckpointId id) {
  for (auto& [rank, state] : ranks_) {
    const std::optional<Address> buddy = buddy_of(rank);
    const bool copied = buddy && std::ranges::count(placement_.holders[rank], *buddy) > 0;
    state.open = {id, copied ? Transfer::State::kOver : Transfer::State::kWaiting};
  }
  if (!placement_.parent) {
    effects_.emplace_back(Say{
        fmt::format("{} goes on from checkpoint {} in memory", to_string(world_.set), id.number)});
  }
  effects_.emplace_back(Committed{id});
  phase_ = Phase::kCopying;
}

// A rank that started earlier could write into the only copy of its files.
void Machine::end_copying() {
  for (const auto& [rank, state] : ranks_) {
    if (state.open && state.open->state != Transfer::State::kOver) return;
  }
  for (auto& [rank, state] : ranks_) {
    if (!state.open || state.open->failure.empty()) continue;
    state.repair = {state.open->id};
    told_of_lack_ = committed_;  // by the root, in the first round
  }
  start_ranks();
}

// Rank 0 waits until the log has the loss. Otherwise this world could get far, and a later one go
// back to copies on a node that has woken.
void Machine::give_up(const std::string& why) {
  committed_.reset();
  drop_if([&](const Part& part) { return part.id.version < world_.set.version; });
  if (placement_.parent || !placement_.last) return start_ranks();
  phase_ = Phase::kRecordingLoss;
  const MemoryCheckpoint loss{world_.set, placement_.last->id, placement_.last->ranks, Fate::kLost,
                              why};
  effects_.emplace_back(Say{describe(loss)});
  effects_.emplace_back(Record{loss});
}

void Machine::start_ranks() {
  phase_ = Phase::kRunning;
  effects_.emplace_back(StartRanks{committed_});
}

// ---- Sealing and copying ----

Result<> Machine::seal(uint32_t rank, int64_t number) {
  const auto found = ranks_.find(rank);
  if (phase_ != Phase::kRunning || found == ranks_.end()) {
    return fail(PSET_NOT_FOUND, "rank {} does not run on this node", rank);
  }
  Rank& state = found->second;
  if (state.call && !state.call->skipped) {
    return fail(PSET_CONFLICT, "rank {} is still sealing checkpoint {}", rank, state.call->number);
  }
  if (state.latest && number <= *state.latest) {
    return fail(PSET_CONFLICT, "rank {} has already sealed checkpoint {}, so {} is too low", rank,
                *state.latest, number);
  }
  state.latest = number;
  state.refusal.reset();
  state.call = {number, state.call ? now_ : now_ + kPatience};
  return {};
}

void Machine::refused(uint32_t rank, int64_t number) {
  Rank& state = ranks_.at(rank);
  if (state.latest >= number) return;
  state.refusal = {number, state.refusal ? state.refusal->skip_at : now_ + kPatience};
}

void Machine::serve_call(uint32_t rank, Rank& state) {
  if (state.refusal && now_ >= state.refusal->skip_at) {
    pass_over({{world_.set.version, state.refusal->number}, rank});
    state.refusal.reset();
  }
  if (!state.call) return;
  Call& call = *state.call;
  const Part part{{world_.set.version, call.number}, rank};
  // No copy may begin between our report and the roll call's end, which could drop its part.
  if (state.open || report_ || is_roll_call_) {
    if (now_ < call.skip_at || std::exchange(call.skipped, true)) return;
    skip(part);
    if (!state.open || std::exchange(complained_, true)) return;
    effects_.emplace_back(Say{
        fmt::format("rank {} has waited {} for checkpoint {}, and skips later ones meanwhile: {}",
                    rank, format_duration(kPatience), state.open->id.number, explain_wait())});
    return;
  }
  if (!call.skipped && verdict_ && part.id <= verdict_->id) {
    skip(part);
  } else if (!call.skipped) {
    state.open = {part.id};
    holdings_[part];
    effects_.emplace_back(Seal{part});
  }
  state.call.reset();
}

void Machine::skip(const Part& part) {
  pass_over(part);
  effects_.emplace_back(Skip{part});
}

void Machine::pass_over(const Part& part) {
  passed_over_ = std::max(passed_over_, part.id);
  std::optional<CheckpointId>& skipped = ranks_.at(part.rank).skipped;
  skipped = std::max(skipped, std::optional(part.id));
}

std::string Machine::explain_wait() const {
  for (const auto& [rank, state] : ranks_) {
    if (!state.open) return fmt::format("rank {} has not sealed it", rank);
    if (state.open->state != Transfer::State::kOver)
      return fmt::format("rank {}'s files are still being copied", rank);
  }
  return "a rank on another node has not sealed or copied it";
}

std::optional<Address> Machine::buddy_of(uint32_t rank) const {
  const auto found = placement_.buddies.find(rank);
  return found == placement_.buddies.end() ? std::nullopt : std::optional(found->second);
}

void Machine::start_transfers() {
  size_t running = 0;
  std::vector<std::pair<uint32_t, Transfer*>> due;
  for (const auto kind : {&Rank::open, &Rank::repair}) {
    for (auto& [rank, state] : ranks_) {
      std::optional<Transfer>& transfer = state.*kind;
      if (!transfer) continue;
      if (transfer->state == Transfer::State::kRunning) ++running;
      if (transfer->state == Transfer::State::kWaiting && now_ >= transfer->due)
        due.emplace_back(rank, &*transfer);
    }
  }
  for (const auto& [rank, transfer] : due) {
    if (running++ >= streams_for(world_.slots)) return;
    transfer->state = Transfer::State::kRunning;
    const bool is_repair = phase_ == Phase::kRunning && transfer->id == committed_;
    effects_.emplace_back(
        Copy{{transfer->id, rank}, buddy_of(rank), verdict_, placement_.is_in_one_rack, is_repair});
  }
}

bool Machine::wants(Version world, const Part& part) const {
  if (world != world_.set.version || phase_ < Phase::kListing) return false;
  return part.id == committed_ ||
         (part.id.version == world && (!verdict_ || part.id > verdict_->id));
}

void Machine::transferred(const Part& part, const Result<Checksum>& checksum) {
  if (fetcher_) return fetcher_->fetched(part.rank, checksum);
  if (auto& repair = ranks_.at(part.rank).repair; repair && repair->id == part.id)
    return repaired(repair, checksum);
  std::optional<Transfer>& open = ranks_.at(part.rank).open;
  PSET_ASSERT(open && open->id == part.id);
  open->state = Transfer::State::kOver;
  if (checksum) {
    holdings_[part] = *checksum;
  } else if (part.id != committed_ && ++open->attempts < kAttempts) {
    open->state = Transfer::State::kWaiting;
    open->due = now_ + retry_pause(1, kLongestRetryPause);
  } else {
    const std::string failure =
        fmt::format("rank {}'s files could not be copied: {}", part.rank, checksum.error().message);
    open->failure = failure;
    // The checkpoint has failed, so the node's other ranks need not wait out their own attempts.
    for (auto& [rank, state] : ranks_) {
      if (state.open && state.open->id == part.id && state.open->state == Transfer::State::kWaiting)
        state.open = {part.id, Transfer::State::kOver, failure};
    }
  }
}

void Machine::lost_copy(const Part& part) {
  std::optional<Transfer>& repair = ranks_.at(part.rank).repair;
  if (phase_ == Phase::kRunning && part.id == committed_ && !repair) repair = {part.id};
}

void Machine::repaired(std::optional<Transfer>& repair, const Result<Checksum>& checksum) {
  const Transfer tried = std::exchange(repair, std::nullopt).value_or(Transfer());
  if (tried.id != committed_) return;
  if (!checksum) {
    repair = {.id = tried.id,
              .attempts = tried.attempts + 1,
              .due = now_ + retry_pause(tried.attempts + 1, kLongestRetryPause)};
    // A first failure may only mean that a later commit has overtaken the repair.
    if (tried.attempts > 0 && std::exchange(told_of_lack_, tried.id) != tried.id)
      effects_.emplace_back(Say{describe_lack(tried.id, checksum.error().message)});
  }
  if (copied_ranks().size() < ranks_.size() || std::exchange(told_of_lack_, {}) != tried.id) return;
  effects_.emplace_back(Say{fmt::format(
      "this node's files of checkpoint {} in memory have a second copy again", tried.id.number)});
}

}  // namespace pset::keep
