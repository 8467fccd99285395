// pset wait
#include <thread>

#include "base/duration.hpp"
#include "cli/commands.hpp"
#include "cli/daemons.hpp"
#include "cli/job_log.hpp"

namespace pset::cli {
namespace {

struct WaitOptions {
  Duration timeout{};  // 0 for none
  Duration patience = std::chrono::seconds(30);
};

int wait(const Context& context, const WaitOptions& options) {
  if (!std::filesystem::is_directory(context.dir)) {
    throw Failure(PSET_BAD_ARGUMENT, "{} is not a directory", context.dir.string());
  }
  const Time start = current_time();
  Time heard = start;
  bool told = false;
  while (true) {
    const Result<std::optional<End>> end = find_end(context.dir);
    if (end && end->has_value()) return conclude(context.out, end->value());
    if (end) heard = current_time();
    if (!end && current_time() - heard >= options.patience) throw Failure(end.error());
    if (!end && !std::exchange(told, true)) {
      progress(fmt::format("{}; waiting up to {} for one", end.error().message,
                           format_duration(options.patience)));
    }
    if (options.timeout != Duration::zero() && current_time() - start >= options.timeout) {
      throw Failure(PSET_TIMED_OUT, "the job has not ended after {}",
                    format_duration(options.timeout));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(250));
  }
}

}  // namespace

void add_wait(Commands& commands) {
  auto [app, options] = commands.add("wait", "Wait for the job's end; exit with its status", wait);
  add_duration(app, "--timeout", options.timeout, "Give up after this long; 0 waits for ever");
  add_duration(app, "--patience", options.patience, "Give up when no daemon answers for this long");
}

}  // namespace pset::cli
