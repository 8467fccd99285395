// Several launchers' Machines run one world against a model of the log, its meetings and its
// leases. Each seed has a time of crashes, cuts, sleeps and evictions, and then a healed one.
#include <random>

#include "machine_fixture.hpp"

namespace pset::launch {
namespace {

constexpr Duration kStep = 50ms;
constexpr Duration kLease = 700ms;
constexpr Duration kWork = 30s;  // of each rank, in one attempt
constexpr uint32_t kNodes = 5;
constexpr uint32_t kRanks = 3;  // one on each member

struct Host {
  explicit Host(const Policy& policy) : machine(policy) {}

  Machine machine;
  std::optional<Ending> arrival = Ending();
  std::optional<Met> met;  // that it has yet to hear of
  Time cut_until;
  Time asleep_until;
  Time granted_until;  // the lease that the log may have to wait for
  Time guard_until;    // the LeaseGuard stops the rank then, whatever the launcher does
  bool is_ousted = false;
  bool wants_confirmation = false;

  bool has_rank = false;
  bool is_released = false;
  bool is_stopped = false;
  Time dies_at = kNever;
  std::optional<RankExited> exit;
  Duration worked{};
};

class Job {
 public:
  // With `failure`, rank 1 ends that way in every attempt.
  Job(uint32_t seed, bool is_one_of_many, std::optional<RankExited> failure)
      : dice_(seed), failure_(failure) {
    const Policy policy{.max_crashes = failure ? 3U : 1000U, .is_one_of_many = is_one_of_many};
    for (uint32_t node = 0; node < kNodes; ++node) hosts_.emplace_back(policy);
  }

  std::optional<End> run() {
    const Time heals_at = now_ + 20s;
    for (; !end_ && now_ < heals_at + 10min && !testing::Test::HasFailure(); now_ += kStep) {
      if (now_ < heals_at && dice_() % 10 == 0) strike(dice_() % kNodes);
      run_ranks();
      for (uint32_t node = 0; node < kNodes; ++node) serve(node);
      hold_meeting();
    }
    return end_;
  }

  [[nodiscard]] uint64_t attempts() const { return meetings_; }

 private:
  Time soon(uint32_t most_steps) { return now_ + kStep * (1 + dice_() % most_steps); }

  void strike(uint32_t node) {
    Host& host = hosts_[node];
    const auto roll = dice_() % 7;
    // A kill could be the crash at which a failing program is given up, and give its own status.
    if (roll == 0 && !failure_ && is_running(host))
      host.exit = {rank_of(host), status_for(SIGKILL), {}, true};
    if (roll == 1) host.cut_until = soon(40);
    if (roll == 2) host.asleep_until = soon(40);
    if (roll == 3) clear_at_ = std::max(clear_at_, now_ + kLease);  // another world's node is lost
    if (roll == 4) ++version_;                                      // as by `pset restart`
    if (roll == 5) host.cut_until = soon(40);
    if (roll >= 5) evict(node);
  }

  void evict(uint32_t node) {
    const auto place = std::ranges::find(members_, node);
    const uint32_t spare = dice_() % kNodes;
    if (place == members_.end() || std::ranges::count(members_, spare) > 0) return;
    *place = spare;
    hosts_[node].is_ousted = true;
    clear_at_ = std::max(clear_at_, hosts_[node].granted_until);
    ++version_;
  }

  static uint32_t rank_of(const Host& host) { return host.machine.world().local[0].rank; }

  [[nodiscard]] bool is_running(const Host& host) const {
    return host.has_rank && host.is_released && !host.is_stopped && !host.exit &&
           now_ < host.guard_until;
  }

  void run_ranks() {
    for (Host& host : hosts_) {
      if (!is_running(host)) continue;
      const uint64_t attempt = host.machine.world().restarts;
      EXPECT_GE(attempt, newest_run_) << "an old rank runs after a newer one has";
      newest_run_ = std::max(newest_run_, attempt);
      host.worked += kStep;
      if (failure_ && rank_of(host) == failure_->rank) host.exit = failure_;
      if (host.worked < kWork) continue;
      host.exit = {rank_of(host), 0, Stage::kFinalized};
      ++finished_[attempt];
    }
  }

  void serve(uint32_t node) {
    Host& host = hosts_[node];
    if (now_ < host.asleep_until) return;
    const bool is_heard = now_ >= host.cut_until;
    if (is_heard && host.met) take(host, *std::exchange(host.met, std::nullopt));
    const bool is_current = host.machine.world().set.version == Version(version_);
    if (is_heard && !is_current) take(host, Checked{PSET_STATE_CHANGED, !host.is_ousted});
    if (is_heard && is_current && std::exchange(host.wants_confirmation, false))
      take(host, Confirmed{});
    if (host.exit) take(host, *host.exit);
    if (host.has_rank && (host.exit || now_ >= host.dies_at)) {
      host.has_rank = false;
      host.exit.reset();
      take(host, RanksGone{});
    }
    if (is_heard && !host.is_ousted) host.granted_until = now_ + kLease;
    host.guard_until = is_heard && host.is_ousted ? Time() : host.granted_until;
    take(host, Tick{{host.guard_until, is_heard ? clear_at_ : kNever}, false, is_heard});
    const bool has_finished = host.arrival && host.arrival->kind == Kind::kFinished;
    if (is_heard && host.arrival && !has_finished && is_current) ++version_;
  }

  void take(Host& host, Event event) {
    for (const Effect& effect :
         host.machine.step({now_, now_.time_since_epoch()}, std::move(event))) {
      std::visit(Overloaded{[&](const StartRanks&) { start_rank(host); },
                            [&](ReleaseRanks) { host.is_released = true; },
                            [&](SignalRanks how) { host.is_stopped = how.signal == SIGSTOP; },
                            [&](KillRanks) { host.dies_at = dice_() % 4 == 0 ? soon(30) : now_; },
                            [&](const Arrive& arrive) { host.arrival = arrive.ending; },
                            [&](Confirm) { host.wants_confirmation = true; },
                            [&](const EndJob& job) { end(host, job.end); },
                            [](Quit) { ADD_FAILURE() << "a launcher has left the job"; },
                            [](const auto&) {}},
                 effect);
    }
  }

  static void start_rank(Host& host) {
    EXPECT_FALSE(std::exchange(host.has_rank, true)) << "a slot has two ranks";
    host.is_released = host.is_stopped = false;
    host.dies_at = kNever;
    host.worked = {};
  }

  void end(const Host& host, const End& end) {
    end_ = end;
    if (end.status != 0) return;
    EXPECT_EQ(finished_[host.machine.world().restarts], kRanks) << "0, though a rank was cut short";
  }

  void hold_meeting() {
    Ending least;
    uint64_t shape = 0;
    for (const uint32_t node : members_) {
      const Host& host = hosts_[node];
      if (!host.arrival || now_ < host.cut_until || now_ < host.asleep_until) return;
      const bool asks_for_newer = host.arrival->kind != Kind::kFinished &&
                                  host.machine.world().set.version == Version(version_);
      if (asks_for_newer) return;
      if (!host.is_ousted && host.arrival->order() < least.order()) least = *host.arrival;
      // A slot that has been evicted comes back as another process.
      if (host.is_ousted) ++rejoins_;
      shape = shape * kNodes + node;
    }
    for (uint32_t rank = 0; rank < kRanks; ++rank) {
      Host& host = hosts_[members_[rank]];
      const World world{.set = {"world", Version(version_)},
                        .restarts = meetings_,
                        .shape = shape + (rejoins_ << 32),
                        .nodes = {0, 1, 2},
                        .local = {{.rank = rank}}};
      host.met = Met{world, Ending::unpack(least.pack())};
      host.arrival.reset();
      host.is_ousted = false;
    }
    ++meetings_;
  }

  std::mt19937 dice_;
  const std::optional<RankExited> failure_;
  Time now_ = Time() + 1h;
  std::vector<Host> hosts_;
  std::vector<uint32_t> members_{0, 1, 2};  // the node of each rank
  uint64_t version_ = 1;
  uint64_t meetings_ = 0;
  uint64_t rejoins_ = 0;
  Time clear_at_;
  uint64_t newest_run_ = 0;                // the last attempt of which a rank has run
  std::map<uint64_t, uint32_t> finished_;  // ranks, by attempt
  std::optional<End> end_;
};

// The parameter says whether the world is one of many.
class Agreement : public testing::TestWithParam<bool> {
 protected:
  static void expect_end(const std::optional<RankExited>& failure) {
    uint64_t attempts = 0;
    constexpr uint32_t kSeeds = 200;
    for (uint32_t seed = 1; seed <= kSeeds && !HasFailure(); ++seed) {
      SCOPED_TRACE(seed);
      Job job(seed, GetParam(), failure);
      EXPECT_EQ(job.run().value_or(End{-1}).status, failure ? failure->status : 0);
      attempts += job.attempts();
    }
    EXPECT_GE(attempts, 2 * kSeeds);
  }
};

TEST_P(Agreement, ASoundProgramEndsWith0AndItsAttemptsNeverOverlap) { expect_end({}); }

TEST_P(Agreement, AProgramThatFailsEndsWithItsStatus) { expect_end({{1, 3, Stage::kInitialized}}); }

TEST_P(Agreement, AProgramThatAlwaysCrashesIsGivenUp) {
  expect_end({{1, status_for(SIGSEGV), Stage::kInitialized, true}});
}

INSTANTIATE_TEST_SUITE_P(AloneOrOneOfMany, Agreement, testing::Bool());

}  // namespace
}  // namespace pset::launch
