// pset start
#include <algorithm>
#include <charconv>
#include <thread>

#include "base/duration.hpp"
#include "cli/commands.hpp"
#include "cli/outlast.hpp"
#include "cli/words.hpp"
#include "cli/world_list.hpp"

namespace pset::cli {
namespace {

// Each refusal is an entry in every node's log, so a request is repeated this seldom unless the
// sets or the spares have changed.
constexpr Duration kLongestPause = std::chrono::seconds(5);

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

// Submits one request until it is granted, and never takes its own world for another's.
class Starter {
 public:
  Starter(std::filesystem::path dir, JobId job, StartWorld request)
      : dir_(std::move(dir)), job_(job), request_(std::move(request)) {}

  // Gives the refusal if there are too few spares, and throws any other failure.
  Result<> try_once() {
    const Daemon daemon = find_job(dir_, {.world = request_.terms.set});
    require_run(daemon.dir, daemon.status.job, job_);
    const Chance chance{daemon.status.epoch, daemon.status.spares, daemon.status.drained.count()};
    if (refusal_ && chance == refused_chance_ && current_time() < refused_at_ + kLongestPause)
      return tl::unexpected(*refusal_);
    refusal_.reset();
    const Result<admin::Status> started = call_patiently(daemon.dir, admin::Submit{request_});
    if (started) return {};
    const Error& error = started.error();
    if (error.status == PSET_CONFLICT) {
      refusal_ = error;
      refused_chance_ = chance;
      refused_at_ = current_time();
      return tl::unexpected(error);
    }
    if (may_have_started_ && error.status == PSET_BAD_ARGUMENT && has_started(daemon)) return {};
    if (error.status != PSET_NO_QUORUM && daemon.status.worlds.empty()) may_have_started_ = true;
    throw Failure(error);
  }

 private:
  using Chance = std::tuple<Epoch, size_t, size_t>;

  [[nodiscard]] bool has_started(const Daemon& daemon) const {
    return std::ranges::any_of(latest_worlds(daemon).worlds, [&](const WorldRecord& world) {
      return encode(world.terms) == encode(request_.terms) && world.ranks == request_.ranks;
    });
  }

  std::filesystem::path dir_;
  JobId job_;
  StartWorld request_;
  bool may_have_started_ = false;  // a try at a free name has had no answer
  std::optional<Error> refusal_;
  Chance refused_chance_;
  Time refused_at_;
};

int start(const Context& context, const StartOptions& options) {
  must(check_name(options.name));
  if (options.ranks == 0 && options.like.empty())
    throw Failure(PSET_BAD_ARGUMENT, "give --ranks, or --like and another world's name");
  const Time deadline = current_time() + options.wait;
  const Daemon daemon = outlast(context.dir, deadline, [&] { return find_job(context.dir); });
  if (!daemon.status.declares_worlds) throw no_declared_worlds();
  std::vector<WorldRecord> worlds;
  if (!options.like.empty())
    worlds = outlast(context.dir, deadline, [&] { return latest_worlds(daemon).worlds; });
  const StartWorld request = request_for(options, worlds);
  Starter starter(context.dir, daemon.status.job, request);
  for (bool told = false;; std::this_thread::sleep_for(kRetryInterval)) {
    const Result<> started = outlast(context.dir, deadline, [&] { return starter.try_once(); });
    if (started) break;
    if (current_time() >= deadline) throw Failure(started.error());
    if (!std::exchange(told, true)) {
      progress(fmt::format("{}; waiting up to {}", started.error().message,
                           format_duration(options.wait)));
    }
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
