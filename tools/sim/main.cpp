// pset-sim: runs the daemon's and the library's real state machines under simulated faults.
#include <CLI/CLI.hpp>
#include <iostream>
#include <thread>

#include <fmt/format.h>

#include "sim/batch.hpp"
#include "sim/giant.hpp"
#include "sim/growth.hpp"

namespace {

using namespace pset::sim;

constexpr uint64_t kSeedsPerProgressLine = 10000;
// So many ordinary seeds must judge one ousting each, or the check of the leases has gone blind.
constexpr uint64_t kSeedsOfAFairSample = 200;

void print_seed(uint64_t seed, const RunReport& report, const Totals& totals) {
  if (report.failure) {
    std::cout << fmt::format("seed {} ({} nodes): {}", seed, report.nodes, *report.failure)
              << std::endl;
  }
  if (totals.seeds % kSeedsPerProgressLine == 0) {
    std::cerr << fmt::format("{} seeds so far, {} failed\n", totals.seeds, totals.failed);
  }
}

int run_seeds(const BatchOptions& options) {
  const Totals totals = run_batch(options, print_seed);
  const auto mean = [&](double sum) { return sum / static_cast<double>(totals.seeds); };
  const bool ordinary = options.run.faults.empty() && !options.run.nodes;
  const bool blind =
      ordinary && totals.seeds >= kSeedsOfAFairSample && totals.oustings < totals.seeds;
  std::cout << fmt::format("the leases of {} oustings were judged{}\n", totals.oustings,
                           blind ? ", which is too few" : "");
  std::cout << fmt::format(
      "a seed had on average {:.1f} faults and {:.1f} commits, and took {:.1f} ms of CPU; "
      "{:.2f}% had over 100 daemons, and {} ended early, in an unsafe recovery\n{} passed, {} "
      "failed\n",
      mean(totals.faults), mean(totals.commits), mean(1000.0 * std::clock() / CLOCKS_PER_SEC),
      mean(100 * totals.large), totals.cut_short, totals.seeds - totals.failed, totals.failed);
  return totals.failed == 0 && !blind ? 0 : 1;
}

int run_growth(const RunOptions& options) {
  try {
    const Growth growth = measure_growth(options.nodes.value_or(1), options.fanout.value_or(16));
    for (const auto& [name, cost] : {std::pair("crash", growth.repair), {"storm", growth.storm}}) {
      std::cout << fmt::format("{}: {:.2f} simulated ms, {} messages at the busiest daemon\n", name,
                               cost.time.count() / 1000.0, cost.messages);
    }
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "pset-sim: " << error.what() << '\n';
    return 1;
  }
}

int play_giant(const GiantOptions& options) {
  try {
    const GiantReport report =
        run_giant(options, [](const std::string& line) { std::cout << line << std::endl; });
    std::cout << fmt::format(
        "{} seats and {} process ids were given out; an idle leaf has {:.0f} bytes a second, and "
        "the largest vote had {}\n",
        report.seats, report.highest_process.value, report.idle_leaf_bytes_per_s,
        report.largest_vote_bytes);
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "pset-sim: " << error.what() << '\n';
    return 1;
  }
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("Runs pset's real state machines under simulated faults, and checks the promises.");
  BatchOptions batch{.jobs = std::max(1U, std::thread::hardware_concurrency())};
  std::pair<uint64_t, uint64_t> seeds;
  bool trace = false;

  CLI::App* mode = app.add_option_group("What to run")->require_option(1);
  CLI::Option* one = mode->add_option("--seed", batch.first, "One seed; it replays exactly")
                         ->check(CLI::Range(int64_t{0}, INT64_MAX));
  mode->add_option("--seeds", seeds, "A range of seeds")->delimiter('-')->type_name("FIRST-LAST");
  CLI::Option* growth =
      mode->add_flag("--growth")
          ->description("No faults: the cost of one crash and one storm at --nodes");
  GiantOptions giant;
  CLI::Option* replace =
      mode->add_option("--replace", giant.replacements,
                       "Launch --nodes of 128 processes, lose a cabinet, and replace all so often")
          ->check(CLI::Range(0, 50));
  app.add_flag("--trace", trace, "Print every event")->needs(one);
  app.add_option("--jobs", batch.jobs, "Threads")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", batch.failure_limit, "Stop after so many seeds have failed")
      ->check(CLI::Range(int64_t{1}, INT64_MAX));
  growth->needs(
      app.add_option("--nodes", batch.run.nodes, "Daemons, instead of each seed's own number")
          ->check(CLI::Range(1U, pset::kMaxHosts)));
  app.add_option("--fanout", batch.run.fanout, "Fan-out, instead of each seed's own")
      ->check(CLI::Range(2, 64));
  app.add_option("--faults", batch.run.faults, "Kinds of fault, instead of each seed's own")
      ->check(CLI::IsMember(fault_names()));
  try {
    app.parse(argc, argv);
    if (seeds.first > seeds.second) throw CLI::ValidationError("--seeds", "FIRST is above LAST");
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }

  if (*growth) return run_growth(batch.run);
  giant.nodes = batch.run.nodes.value_or(giant.nodes);
  if (*replace) return play_giant(giant);
  if (*one) seeds = {batch.first, batch.first};
  std::tie(batch.first, batch.last) = seeds;
  if (trace) batch.run.trace = &std::cout;
  return run_seeds(batch);
}
