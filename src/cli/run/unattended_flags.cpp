#include "cli/run/unattended_flags.hpp"

#include "base/duration.hpp"
#include "base/option_values.hpp"
#include "cli/commands.hpp"
#include "cli/failure.hpp"

namespace pset::cli {
namespace {

// Launchers look for progress ten times a second, and need an entry to share it.
constexpr Duration kShortestLimit = std::chrono::seconds(1);
// The kernel counts idle time in steps of 10 ms, and a window has 18 ticks.
constexpr Duration kShortestSlowWindow = std::chrono::seconds(3);

std::set<int> statuses_in(const std::string& text) {
  const Result<std::set<int>> statuses = parse_statuses(text);
  if (!statuses) throw Failure(PSET_BAD_ARGUMENT, "--restart-on {}", statuses.error().message);
  return *statuses;
}

}  // namespace

std::vector<CLI::Option*> UnattendedFlags::add_to(CLI::App& app) {
  const auto add_text = [&](const char* flag, std::string& text, const char* type,
                            const char* help) {
    // A script's unset variable must not pass for no flag.
    return app.add_option(flag, text, help)->type_name(type)->check([](const std::string& given) {
      return std::string(given.empty() ? "it is empty" : "");
    });
  };
  return {add_duration(app, "--progress-limit", watch_.progress_limit,
                       "Restart a world that makes no progress for this long; 0 for never"),
          add_text("--progress-file", watch_.progress_file, "FILE",
                   "A change of this file counts as progress"),
          app.add_flag("--progress-output", watch_.progress_output, "Output counts as progress"),
          add_text("--on-hang", watch_.on_hang, "COMMAND",
                   "Run for each rank of a hung world, with its process in $PSET_PID"),
          add_text("--health-check", watch_.health_check, "COMMAND",
                   "Run on each node before a world; a node that fails it is swapped"),
          add_text("--fence-command", watch_.fence_command, "COMMAND",
                   "Run for the hosts in $PSET_LOST_HOSTS; new ranks wait until it succeeds"),
          add_duration(app, "--command-limit", watch_.command_limit,
                       "How long each of those three commands may take"),
          add_duration(app, "--slow-window", watch_.slow_window,
                       "Name a node that is slow for most of this time; 0 to measure nothing"),
          add_duration(app, "--retry-for", retry_for_,
                       "How long a world that fails soon after a fault is tried again"),
          add_text("--restart-on", restart_on_, "STATUSES",
                   "Exit statuses that count as crashes: 1,70-79 or any")};
}

std::vector<std::string> UnattendedFlags::words() const {
  std::vector<std::string> words;
  const auto add_text = [&](const char* flag, const std::string& text) {
    if (!text.empty()) words.push_back(fmt::format("{}={}", flag, text));
  };
  const auto add_time = [&](const char* flag, Duration time, Duration usual) {
    if (time != usual) add_text(flag, format_duration(time));
  };
  add_time("--progress-limit", watch_.progress_limit, {});
  add_text("--progress-file", watch_.progress_file);
  if (watch_.progress_output) words.emplace_back("--progress-output");
  add_text("--on-hang", watch_.on_hang);
  add_text("--health-check", watch_.health_check);
  add_text("--fence-command", watch_.fence_command);
  add_time("--command-limit", watch_.command_limit, launch::Watch().command_limit);
  add_time("--slow-window", watch_.slow_window, launch::Watch().slow_window);
  add_time("--retry-for", retry_for_, kDefaultRetryTime);
  add_text("--restart-on", restart_on_);
  return words;
}

void UnattendedFlags::check(bool in_place) const {
  if (in_place && (retry_for_ != kDefaultRetryTime || !restart_on_.empty())) {
    throw Failure(PSET_BAD_ARGUMENT,
                  "{} is for worlds that restart, and this program is linked to the MPI library",
                  restart_on_.empty() ? "--retry-for" : "--restart-on");
  }
  if (watch_.progress_limit != Duration() && watch_.progress_limit < kShortestLimit)
    throw Failure(PSET_BAD_ARGUMENT, "--progress-limit must be 0, or at least 1s");
  if (watch_.command_limit < kShortestLimit)
    throw Failure(PSET_BAD_ARGUMENT, "--command-limit must be at least 1s");
  if (watch_.slow_window != Duration() && watch_.slow_window < kShortestSlowWindow)
    throw Failure(PSET_BAD_ARGUMENT, "--slow-window must be 0, or at least 3s");
  statuses_in(restart_on_);
}

void UnattendedFlags::fill(launch::Plan& plan, std::span<const WorldTerms> worlds) const {
  const auto has_limit = [](const WorldTerms& world) {
    return world.limits.progress_limit.value_or(Duration()) != Duration();
  };
  const bool needs_limit =
      watch_.progress_output || !watch_.progress_file.empty() || !watch_.on_hang.empty();
  if (needs_limit && watch_.progress_limit == Duration() &&
      std::ranges::none_of(worlds, has_limit)) {
    throw Failure(PSET_BAD_ARGUMENT,
                  "--progress-file, --progress-output and --on-hang need --progress-limit");
  }
  plan.watch = watch_;
  plan.policy.retries = {retry_for_, statuses_in(restart_on_)};
}

}  // namespace pset::cli
