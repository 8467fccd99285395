// pset-drill: plays scenarios against real daemons, and checks what the processes saw.
#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>

#include "base/address.hpp"
#include "history/journal.hpp"
#include "history/jsonl.hpp"
#include "machines/merge.hpp"
#include "machines/tour.hpp"
#include "plan/generate.hpp"
#include "report/report.hpp"
#include "rig/sandbox.hpp"
#include "rig/system.hpp"
#include "run/agenda.hpp"
#include "run/play.hpp"
#include "run/progress.hpp"
#include "wire/hosts.hpp"

namespace pset::drill {
namespace {

constexpr int kCannotPlay = 2;

struct Options {
  std::string file;
  std::string report;
  std::string history;
  std::string place = "/dev/shm";
  std::optional<uint32_t> nodes;
  std::optional<double> skew_ms;
  uint64_t seed = 0;
  bool all_alone = false;
  bool keep = false;

  std::string machines;
  uint32_t index = 0;
  uint16_t port = 8000;
  int64_t launch_s = 0;
  double startup_s = 30;
  std::string key;
  std::string records = "/dev/shm";
  std::vector<std::filesystem::path> parts;
};

// Finds a wrong path before the run, without losing what the file holds.
void check_writable(const std::string& file) {
  if (file.empty()) return;
  const bool existed = std::filesystem::exists(file);
  checked(std::ofstream(file, std::ios::app) ? 0 : -1, "write " + file);
  if (!existed) std::filesystem::remove(file);
}

void save_history(const std::filesystem::path& file, const History& history) {
  std::ofstream out(file);
  write_jsonl(out, history);
  checked(out.flush() ? 0 : -1, "write " + file.string());
}

int deliver(const Options& options, const History& history) {
  const Report report = judge(history);
  if (!options.report.empty()) {
    write_file(options.report,
               report.json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n");
  }
  std::cout << summarize(report.json) << std::flush;
  return report.exit_code;
}

int play_in_sandbox(const Plan& plan, const Folders& folders) {
  return run_in_sandbox(Network::kPrivate, [&] {
    try {
      play(plan, folders);
      return 0;
    } catch (const Interrupted&) {
      // The caller may have been killed, so the files are removed here. We are process 1.
      kill_sandbox();
      folders.remove();
      return kInterrupted;
    }
  });
}

int run_own_part(const Options& options, const Scenario& scenario) {
  std::vector<uint32_t> ips;
  for (const Host& host : or_throw(parse_host_list(options.machines)))
    ips.push_back(ip_of(host.address));
  Site site = or_throw(Site::spread(std::move(ips), options.index, options.port, scenario));
  const Plan plan = or_throw(make_plan(scenario, options.all_alone, std::move(site)));
  check_writable(options.history);
  const Nanos launch = std::chrono::seconds(options.launch_s);
  return play_part(plan, {launch, launch + from_seconds(options.startup_s), options.place,
                          options.records, options.key, options.history, options.keep});
}

int run(const Options& options) {
  Scenario scenario = or_throw(read_scenario(options.file));
  if (options.nodes) scenario = scaled(std::move(scenario), *options.nodes);
  if (!options.machines.empty()) return run_own_part(options, scenario);
  const Plan plan = or_throw(make_plan(std::move(scenario), options.all_alone));
  check_writable(options.report);
  check_writable(options.history);

  const Folders folders = Folders::create(options.place);
  int code = play_in_sandbox(plan, folders);
  if (code == kInterrupted) return code;
  History history;
  const Result<> read = read_journals(folders.journals(), history);
  std::filesystem::remove_all(folders.memory);
  if (code == 0) {
    or_throw(read.and_then([&] { return history.arrange(); }));
    if (!options.history.empty()) save_history(options.history, history);
    code = deliver(options, history);
    if (code != 0) save_history(folders.logs() / "history.jsonl", history);
  }
  if (code == 0 && !options.keep) {
    folders.remove();
  } else {
    progress("the daemons' logs and disks are kept in {}", folders.disks.string());
  }
  return code;
}

int check(const Options& options) {
  std::ifstream in(options.file);
  checked(in ? 0 : -1, "read " + options.file);
  History history = or_throw(read_jsonl(in, options.file));
  if (options.skew_ms) history.job.skew = from_seconds(*options.skew_ms / 1000);
  return deliver(options, history);
}

int merge(const Options& options) {
  check_writable(options.report);
  check_writable(options.history);
  std::vector<Part> parts(options.parts.size());
  parallel_for(parts.size(),
               [&](size_t index) { parts[index] = or_throw(read_part(options.parts[index])); });
  History history = or_throw(merge_parts(std::move(parts)));
  if (options.skew_ms) history.job.skew = from_seconds(*options.skew_ms / 1000);
  if (!options.history.empty()) save_history(options.history, history);
  return deliver(options, history);
}

void add_machine_options(CLI::App& runs, Options& options) {
  const std::string group = "Several machines (one command on each, differing only in --index)";
  CLI::Option* machines =
      runs.add_option("--machines", options.machines, "Their names, as for psetd --hosts")
          ->group(group);
  const auto add = [&](const char* name, auto& value, const char* text) {
    return runs.add_option(name, value, text)->group(group)->needs(machines);
  };
  machines->needs(add("--index", options.index, "This machine's place there, from 0"));
  machines->needs(add("--start", options.launch_s, "When to launch, in Unix seconds")
                      ->check(CLI::Range(int64_t{1}, int64_t{UINT32_MAX})));
  machines->needs(
      add("--key", options.key, "A key file that is the same on all")->check(CLI::ExistingFile));
  machines->needs("--history")->excludes("--report");
  add("--startup-s", options.startup_s, "From the launch to the scenario's time 0")
      ->check(CLI::Range(2.0, 3600.0))
      ->capture_default_str();
  add("--port", options.port, "The first to use")
      ->check(CLI::Range(1024, 16383))
      ->capture_default_str();
  add("--records", options.records, "Where the record goes as it is made")->capture_default_str();
}

int dispatch(int count, char** arguments) {
  Options options;
  CLI::App app("Plays fault scenarios against real daemons and checks what the processes saw.");
  app.require_subcommand(1);
  app.footer(
      "Exits with 0 if all held, 1 if a promise or an expectation failed, and 2 if the input\n"
      "is wrong or an event could not be made to happen.");

  CLI::App* runs = app.add_subcommand("run", "Play a scenario in a private network");
  runs->add_option("file", options.file, "The scenario, in TOML")->required();
  runs->add_option("--report", options.report, "Write the report here, as JSON");
  runs->add_option("--history", options.history, "Write the history here, as JSON lines");
  runs->add_option("--dir", options.place, "Where the daemons' disks go")->capture_default_str();
  runs->add_option("--nodes", options.nodes, "Scale the scenario to this many working nodes")
      ->check(CLI::Range(1, 30000));
  runs->add_flag("--os-process-each", options.all_alone, "Give every process its own OS process");
  runs->add_flag("--keep", options.keep, "Keep the daemons' logs and disks even if all held");

  add_machine_options(*runs, options);

  CLI::App* packs = app.add_subcommand("pack", "Save the part of a machine whose drill was killed");
  packs->add_option("folder", options.records, "Its records")
      ->required()
      ->check(CLI::ExistingDirectory);
  packs->add_option("--history", options.history, "Write the part here")->required();

  CLI::App* merges =
      app.add_subcommand("merge", "Merge the parts of several machines, and check them");
  merges->add_option("parts", options.parts, "What --history wrote on each")->required();
  merges->add_option("--history", options.history, "Write the whole here, as JSON lines");

  CLI::App* checks = app.add_subcommand("check", "Check a saved history");
  checks->add_option("file", options.file, "The history, in JSON lines")->required();
  for (CLI::App* judges : {checks, merges}) {
    judges->add_option("--report", options.report, "Write the report here, as JSON");
    judges->add_option("--skew-ms", options.skew_ms, "The most by which two recorded clocks differ")
        ->check(CLI::Range(0.0, 1e6));
  }

  CLI::App* generates = app.add_subcommand("generate", "Print a random scenario");
  generates->add_option("--seed", options.seed, "The same seed gives the same scenario")
      ->required()
      ->check(CLI::Range(int64_t{0}, INT64_MAX));

  try {
    app.parse(count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kCannotPlay;
  }
  if (runs->parsed()) return run(options);
  if (checks->parsed()) return check(options);
  if (merges->parsed()) return merge(options);
  if (packs->parsed()) {
    write_part(options.history, or_throw(gather_part(options.records)));
  } else {
    std::cout << generate_scenario(options.seed);
  }
  return 0;
}

}  // namespace
}  // namespace pset::drill

int main(int count, char** arguments) {
  try {
    return pset::drill::dispatch(count, arguments);
  } catch (const std::exception& error) {
    pset::drill::progress("pset-drill: {}", error.what());
    return pset::drill::kCannotPlay;
  }
}
