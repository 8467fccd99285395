// pset task
#include "cli/commands.hpp"
#include "cli/daemons.hpp"
#include "cli/run/launch_flags.hpp"
#include "cli/run/tasks.hpp"
#include "client/options.hpp"

namespace pset::cli {
namespace {

// A node may have a hundred tasks, so they sleep until something happens.
constexpr Duration kLongestPause = std::chrono::hours(1);

struct TaskOptions {
  LaunchFlags launch;
  Duration grace = launch::Policy().grace;
  Duration patience = launch::Plan().patience;
};

Label label_from_environment(const std::filesystem::path& dir) {
  pset_options options = PSET_OPTIONS_INIT;
  options.directory = dir.c_str();
  return must(resolve_options(&options)).attach.label;
}

// Nothing if the command has outlived the job by its grace.
std::optional<int> await_exit(Children& children, Tasks& tasks, Duration grace) {
  for (Time limit = kNever; current_time() < limit;) {
    for (const Exit& exit : children.reap()) tasks.note(exit);
    if (const std::vector<RankExit> over = tasks.serve(); !over.empty()) return over[0].status;
    const Time now = current_time();
    if (tasks.conclusion()) limit = std::min(limit, now + grace);
    try {
      tasks.pause(std::clamp(limit, now, now + kLongestPause) - now);
    } catch (const Interrupted& by) {
      tasks.stop(by.signal);  // the program may save its state; the scheduler sets the limit
    }
  }
  return std::nullopt;
}

int task(const Context& context, const TaskOptions& options) {
  if (context.program.empty())
    throw Failure(PSET_BAD_ARGUMENT, "program is required; see pset task --help");
  must(launch::find_program(context.program[0]));
  const Label label = label_from_environment(context.dir);
  outlive_readers();
  Children children;
  Tasks tasks(children, {.linger = options.launch.linger,
                         .warn_wrapper = options.launch.warn_wrapper,
                         .trust_wrapper = options.launch.trust_wrapper,
                         .preloads = options.launch.preloads,
                         .is_one_of_many = true});
  tasks.add(context.dir, label);
  try {
    tasks.await_log(options.patience);
    tasks.start(0, {.arguments = context.program,
                    .variables = {{"PSET_DIR", context.dir}},
                    .reads_input = true});
    const std::optional<int> status = await_exit(children, tasks, options.grace);
    if (!status) progress(fmt::format("stopping rank {}, which outlived the job", label.rank));
    tasks.await_log(options.patience);
    return status.value_or(launch::status_for(SIGTERM));
  } catch (const Interrupted& by) {
    return by.exit_code();
  }
}

}  // namespace

void add_task(Commands& commands) {
  auto [app, options] = commands.add(
      "task", "Run one rank of a libpset program, so that its exit counts for the job", task);
  options.launch.add_wrapper_flags(app);
  add_duration(app, "--grace", options.grace, "How long it may run once the job has its status");
  add_duration(app, "--patience", options.patience, "How long to wait for a daemon with a quorum");
  add_program(app);
}

}  // namespace pset::cli
