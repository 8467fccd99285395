// pset start
#include <algorithm>
#include <charconv>
#include <thread>

#include "base/duration.hpp"
#include "cli/commands.hpp"
#include "cli/words.hpp"
#include "cli/world_list.hpp"

namespace pset::cli {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(250);

struct StartOptions {
  std::string name;
  std::string like;
  std::optional<std::string> program;
  std::optional<std::string> parameter;
  bool service = false;
  uint32_t ranks = 0;  // 0 for those of the world that it is like
  uint32_t leave_spares = 0;
  Duration wait{};
};

// 7 for member.07, as a layout numbers its copies.
std::optional<uint32_t> copy_in(std::string_view name) {
  const size_t dot = name.rfind('.');
  if (dot == std::string_view::npos) return std::nullopt;
  uint32_t copy = 0;
  const char* last = name.data() + name.size();
  const auto [end, error] = std::from_chars(name.data() + dot + 1, last, copy);
  return error == std::errc() && end == last ? std::optional(copy) : std::nullopt;
}

StartWorld request_for(const StartOptions& options, const std::vector<WorldRecord>& worlds) {
  StartWorld request{.ranks = options.ranks, .leave_spares = options.leave_spares};
  WorldTerms& terms = request.terms;
  if (!options.like.empty()) {
    const auto model = std::ranges::find_if(
        worlds, [&](const WorldRecord& world) { return answers_to(world, options.like); });
    if (model == worlds.end()) throw unknown_world(options.like, worlds);
    terms = model->terms;
    // The launchers may have a --program by either of these names.
    if (terms.model.empty()) terms.model = options.like;
    if (terms.group.empty()) terms.group = model->name();
    if (request.ranks == 0) request.ranks = model->ranks;
    if (request.ranks == 0)
      throw Failure(PSET_BAD_ARGUMENT, "{} has no ranks yet; give --ranks", model->name());
  }
  terms.set = options.name;
  terms.copy = copy_in(options.name);
  terms.program = options.program.value_or(terms.program);
  terms.parameter = options.parameter.value_or(terms.parameter);
  terms.service = options.service;
  return request;
}

int start(const Context& context, const StartOptions& options) {
  must(check_name(options.name));
  if (options.ranks == 0 && options.like.empty())
    throw Failure(PSET_BAD_ARGUMENT, "give --ranks, or --like and another world's name");
  const Daemon daemon = find_job(context.dir);
  if (!daemon.status.declares_worlds) throw no_declared_worlds();
  const StartWorld request = request_for(
      options, options.like.empty() ? std::vector<WorldRecord>() : latest_worlds(daemon).worlds);
  const Time deadline = current_time() + options.wait;
  for (bool told = false;; std::this_thread::sleep_for(kRetryInterval)) {
    const Daemon asked = find_job(context.dir);
    require_run(asked.dir, asked.status.job, daemon.status.job);
    const Result<admin::Status> started = call_patiently(asked.dir, admin::Submit{request});
    if (started) break;
    // Both of these say that nothing has changed.
    const Error& error = started.error();
    const bool may_pass = error.status == PSET_CONFLICT || error.status == PSET_NO_QUORUM;
    if (!may_pass || current_time() >= deadline) throw Failure(error);
    if (!std::exchange(told, true))
      progress(fmt::format("{}; waiting up to {}", error.message, format_duration(options.wait)));
  }
  context.out.say({{"world", options.name}, {"ranks", request.ranks}},
                  fmt::format("started {} with {}", options.name, counted(request.ranks, "rank")));
  return kExitOk;
}

}  // namespace

void add_start(Commands& commands) {
  auto [app, options] = commands.add("start", "Start another MPI world, on spare slots", start);
  app.add_option("name", options.name, "A name that no set of the job has had")->required();
  app.add_option("--ranks", options.ranks, "Its size [that of --like]")
      ->check(CLI::Range(1U, kMaxProcesses));
  app.add_option("--like", options.like,
                 "A world, even an ended one, whose program and limits it has")
      ->type_name("NAME")
      ->check(refuse_empty);
  app.add_option("--program", options.program, "A name that the launchers' --program gives")
      ->type_name("NAME");
  app.add_option("--parameter", options.parameter, "For its ranks, as $PSET_WORLD_PARAMETER");
  app.add_flag("--service", options.service, "The job does not wait for its end");
  app.add_option("--leave-spares", options.leave_spares, "Usable spares that must remain")
      ->check(CLI::Range(0U, kMaxProcesses));
  add_duration(app, "--wait", options.wait, "How long to wait for enough spares");
}

}  // namespace pset::cli
