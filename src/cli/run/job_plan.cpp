#include "cli/run/job_plan.hpp"

#include <charconv>
#include <ctime>
#include <future>

#include "base/arp.hpp"
#include "base/duration.hpp"
#include "base/files.hpp"
#include "cli/commands.hpp"
#include "cli/run/earlier_runs.hpp"
#include "layout_file/layout_file.hpp"

namespace pset::cli {
namespace {

// Seconds since 1970, from such a number or from a local time as Slurm prints it.
int64_t parse_end_time(const std::string& text) {
  constexpr int64_t kDay = 86'400;
  constexpr int64_t kFurthest = 73'000 * kDay;  // 200 years, which a Duration can hold
  int64_t seconds = 0;
  const char* end = text.data() + text.size();
  std::tm local{.tm_isdst = -1};
  if (strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &local) == end) {
    seconds = std::mktime(&local);
  } else if (std::from_chars(text.data(), end, seconds).ptr != end) {
    seconds = 0;
  }
  const int64_t now = std::time(nullptr);
  if (seconds >= now - kDay && seconds <= now + kFurthest) return seconds;
  throw Failure(PSET_BAD_ARGUMENT,
                "--ends-at needs a time to come, as 2030-01-31T18:00:00 or in seconds since 1970, "
                "and not {:?}",
                text);
}

}  // namespace

void JobPlan::add_flags(CLI::App& app) {
  app.add_option("--layout", layout_file, "The job's first sets, in TOML")
      ->type_name("FILE")
      ->check(refuse_empty);
  app.add_option("--after", after,
                 "An earlier run's log, whose worlds this run inherits; may be repeated")
      ->type_name("DIR")
      ->allow_extra_args(false)
      ->check(refuse_empty)
      ->needs("--layout");
  add_duration(app, "--node-timeout", settings.node_timeout, "Silence after which a node is dead");
  add_duration(app, "--arp-wait", arp_wait, "Further silence while a node waits for ARP's retry")
      ->default_str(format_duration(kArpRetry) + ", or 0s on loopback")
      ->each([this](const std::string& /*text*/) { has_arp_wait = true; });
  add_duration(app, "--process-timeout", settings.process_timeout,
               "Silence after which a process is frozen");
  add_duration(app, "--election-timeout", settings.election_timeout,
               "Silence after which the coordinator is replaced")
      ->default_str(format_duration(settings.election_timeout) + ", or 0.4 node timeouts if less")
      ->each([this](const std::string& /*text*/) { has_election_timeout = true; });
  add_duration(app, "--burst-quiet", settings.burst_quiet, "Quiet that ends a burst of deaths");
  add_duration(app, "--retire-after", settings.retire_after,
               "Silence after which a node is retired, if another has joined");
  app.add_option("--ends-at", ends_at,
                 "When the allocation ends, so that --flush gets the last checkpoints to disk")
      ->type_name("DATE");
  app.add_option("--fanout", settings.fanout, "Children of each relay")->capture_default_str();
  add_duration(app, "--wait", wait, "How long to wait for all daemons; then a majority will do");
}

admin::Init JobPlan::request() const {
  admin::Init init{.settings = settings, .patience = wait};
  init.settings.burst_limit = std::max(settings.burst_limit, settings.burst_quiet);
  if (!has_election_timeout) {
    init.settings.election_timeout = Settings::usual_election_timeout(settings.node_timeout);
  }
  if (has_arp_wait) init.settings.arp_wait = arp_wait;
  if (ends_at) init.settings.ends_at = parse_end_time(*ends_at);
  must(init.settings.check());
  if (const Duration longest = Settings::longest_election_timeout(settings.node_timeout);
      init.settings.election_timeout > longest) {
    init.settings.election_timeout = longest;
    progress(fmt::format("the election timeout is {}, since it can't be over 0.4 node timeouts",
                         format_duration(longest)));
  }
  if (wait > std::chrono::hours(24)) {
    throw Failure(PSET_BAD_ARGUMENT, "the time to wait for hosts must be from 0 to 24h");
  }
  if (!layout_file.empty()) {
    init.layout = must(parse_layout(must(read_text_file(layout_file)), layout_file));
  }
  inherit_worlds(init.layout, after);
  return init;
}

Result<admin::Status> begin_job(const std::filesystem::path& dir, const admin::Init& request) {
  constexpr Duration kTimeToCommit = std::chrono::seconds(30);
  auto begun = std::async(std::launch::async, [&] {
    return admin::call(dir, request, request.patience + kTimeToCommit);
  });
  while (begun.wait_for(kProgressInterval) != std::future_status::ready) {
    if (const auto status = admin::call(dir, admin::GetStatus{})) {
      progress(
          fmt::format("{} of {} daemons have answered", status->answering, status->roster_size));
    }
  }
  return begun.get().map_error([](Error error) {
    if (error.status == PSET_NO_QUORUM) {
      error.message += "; all need the same key and host list, and their stderr may say more";
    }
    return error;
  });
}

}  // namespace pset::cli
