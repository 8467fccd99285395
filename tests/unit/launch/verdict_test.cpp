// Scripts are drawn at random and played to a RankProgram as the reports that they would cause. The
// expected verdict comes from the script alone.
#include "wrapper/rank_outcome.hpp"

#include <sys/wait.h>

#include <random>

#include "inject/common/elf_scan.hpp"
#include "support/results.hpp"
#include "wrapper/rank_history.hpp"

namespace pset::launch {
namespace {

using Kind = Ending::Kind;
using enum Report::Kind;

// Linux gives no such ids, so a look finds each of these processes gone.
constexpr pid_t kWrapper = 5'000'000;

enum class Moment : uint8_t { kLoading, kBeforeInit, kInMpi, kAfterFinalize };

struct Step {
  bool has_mpi = false;
  Moment ends = Moment::kAfterFinalize;
  int wait_status = 0;
  bool has_failing_helper = false;
};

struct Script {
  std::vector<Step> steps;
  bool reports = true;     // the wrapper has the preloaded library
  bool passes_on = false;  // as under `set -e`
  VerdictRules rules;
  bool speaks_pmix = true;
};

Script draw(std::mt19937& random) {
  const auto one_in = [&](uint32_t count) { return random() % count == 0; };
  Script script{.reports = !one_in(3),
                .passes_on = one_in(2),
                .rules = {.in_place = one_in(4), .trusts_wrapper = one_in(4)}};
  script.steps.resize(1 + random() % 4);
  for (Step& step : script.steps) {
    step = {!one_in(4), one_in(2) ? Moment::kAfterFinalize : static_cast<Moment>(random() % 3), 0,
            one_in(4)};
    if (one_in(4)) step.wait_status = one_in(2) ? SIGKILL : W_EXITCODE(1 + random() % 100, 0);
    if (step.ends == Moment::kLoading && (!script.reports || step.wait_status == 0))
      step.ends = Moment::kBeforeInit;
  }
  script.speaks_pmix = script.rules.in_place || one_in(2);  // only Open MPI runs in place
  return script;
}

enum class Fate : uint8_t { kSuccess, kFailure, kCrash, kNoSuccess };

std::pair<Fate, int> staged_fate(const Script& script) {
  for (const Step& step : script.steps) {
    const bool called = step.has_mpi && step.ends >= Moment::kInMpi;
    const bool in_mpi = called && step.ends == Moment::kInMpi;
    const bool counts = called || (step.has_mpi && !script.rules.trusts_wrapper);
    if (step.wait_status == 0 && in_mpi && !script.rules.in_place) return {Fate::kFailure, 1};
    if (step.wait_status == 0 || !(counts || script.passes_on)) continue;
    if (WIFEXITED(step.wait_status)) return {Fate::kFailure, WEXITSTATUS(step.wait_status)};
    if (script.reports) return {Fate::kCrash, status_for(SIGKILL)};
    if (in_mpi || script.passes_on || !script.rules.trusts_wrapper) return {Fate::kNoSuccess, 0};
  }
  return {Fate::kSuccess, 0};
}

class Player {
 public:
  // A launcher that `lags` judges only when all is over.
  Player(const Script& script, bool lags) : script_(script), lags_(lags) {}

  std::optional<Verdict> play() {
    int status = 0;
    for (const Step& step : script_.steps) {
      if (status != 0) break;
      pid_ += 2;
      if (step.has_mpi) run(step);
      if (script_.reports) say(kWrapper, {kReaped, step.wait_status, pid_});
      if (!lags_) look();
      if (script_.passes_on) status = Exit::from_wait(0, step.wait_status).status;
    }
    program_.note_first_end({kWrapper, status}, {});
    look();
    return verdict_;
  }

 private:
  void run(const Step& step) {
    if (script_.reports) say(pid_, {kLoadsMpi, static_cast<int>(Linkage::kDynamic)});
    if (step.ends == Moment::kLoading) return;
    say(pid_, {kLinkedToMpi});
    if (step.ends >= Moment::kInMpi) {
      say(pid_, {kCallsInit});
      mpi_.stage = Stage::kInitialized;
      if (step.has_failing_helper && (script_.reports || WIFEXITED(step.wait_status))) run_helper();
    }
    if (step.ends == Moment::kAfterFinalize) {
      mpi_ = {Stage::kFinalized, mpi_.finalizations + 1};
      if (script_.speaks_pmix) say(pid_, {kFinalized});
    }
    if (WIFEXITED(step.wait_status)) say(pid_, {kExits, step.wait_status});
  }

  // A look finds its parent gone, so its reports come in one batch with that one's end.
  void run_helper() {
    for (const Report::Kind kind : {kLinkedToMpi, kCallsInit, kWrongSize, kExits})
      program_.hear(pid_ + 1, {kind, W_EXITCODE(1, 0)}, {});
    program_.hear(pid_, {kReaped, W_EXITCODE(1, 0), pid_ + 1}, {});
  }

  void say(pid_t sender, const Report& report) {
    program_.hear(sender, report, {});
    if (!lags_) settle();
  }

  void look() {
    program_.look({}, [] {});
    program_.look({}, [] {});
    settle();
  }

  void settle() {
    program_.note_progress(mpi_);
    if (!verdict_) verdict_ = judge(program_.history(), script_.rules);
  }

  const Script& script_;
  bool lags_;
  RankProgram program_;
  MpiProgress mpi_;
  pid_t pid_ = kWrapper;
  std::optional<Verdict> verdict_;
};

Fate fate_of(const Verdict& verdict) {
  if (verdict.kind == Kind::kFinished) return verdict.is_blind ? Fate::kNoSuccess : Fate::kSuccess;
  return Ending{verdict.kind}.is_crash() ? Fate::kCrash : Fate::kFailure;
}

TEST(Verdict, EachDrawnScriptEndsAsItWasStaged) {
  std::map<Fate, int> counts;
  for (uint32_t seed = 0; seed < 20'000; ++seed) {
    std::mt19937 random(seed);
    const Script script = draw(random);
    const bool lags = random() % 3 == 0;
    const auto [fate, status] = staged_fate(script);
    const Verdict verdict = Player(script, lags).play().value_or(Verdict{Kind::kAbsent});
    ++counts[fate];
    ASSERT_NE(verdict.kind, Kind::kAbsent) << "seed " << seed;
    ASSERT_EQ(fate_of(verdict) == Fate::kSuccess, fate == Fate::kSuccess) << "seed " << seed;
    // Of several failures, a launcher that lags may blame a later one.
    if (fate == Fate::kNoSuccess || lags) continue;
    ASSERT_EQ(std::pair(fate_of(verdict), verdict.status), std::pair(fate, status))
        << "seed " << seed;
  }
  for (const Fate fate : {Fate::kSuccess, Fate::kFailure, Fate::kCrash, Fate::kNoSuccess})
    EXPECT_GT(counts[fate], 500);
}

TEST(Verdict, ARankThatItsLauncherKillsHasNeitherFinishedNorFailed) {
  RankProgram program;
  program.hear(getpid(), {kCallsInit}, {});
  program.note_progress({Stage::kInitialized});
  program.cut_short(true);
  program.note_reaped({getpid(), status_for(SIGKILL), true}, {});
  program.note_first_end({kWrapper, status_for(SIGKILL), true}, {});
  EXPECT_EQ(judge(program.history(), {}), Verdict{Kind::kSuperseded});
}

TEST(Verdict, ToolsThatSucceedLeaveNoRecords) {
  RankProgram program;
  for (pid_t pid = kWrapper + 1; pid < kWrapper + 100; ++pid) {
    program.hear(pid, {kLinkedToMpi}, {});
    program.hear(kWrapper, {kReaped, 0, pid}, {});
  }
  EXPECT_TRUE(program.history().processes.empty());
}

}  // namespace
}  // namespace pset::launch
