// pset launch, pset checkpoint, pset keep
#include <poll.h>
#include <sysexits.h>

#include <thread>

#include "base/address.hpp"
#include "base/api_handles.hpp"
#include "base/duration.hpp"
#include "cli/commands.hpp"
#include "cli/commands/empty_watch.hpp"
#include "cli/commands/first_rank.hpp"
#include "cli/commands/job_hosts.hpp"
#include "cli/daemons.hpp"
#include "cli/history/job_log.hpp"
#include "cli/observer.hpp"
#include "cli/run/launch_flags.hpp"
#include "cli/run/local_cluster.hpp"
#include "cli/which_run.hpp"
#include "launch/environment/linked_libraries.hpp"
#include "launch/environment/mpi_settings.hpp"
#include "launch/environment/network_watch.hpp"
#include "launch/membership/quorum_watch.hpp"
#include "launch/node/launcher.hpp"
#include "local/end_note.hpp"
#include "local/job_note.hpp"
#include "os/spawn.hpp"

namespace pset::cli {
namespace {

struct LaunchOptions {
  LaunchFlags flags;
  std::optional<uint32_t> first_rank;
  Duration grace = launch::Policy().grace;
  Duration long_grace{};
  Duration stall = launch::Policy().stall;
  Duration patience = launch::Plan().patience;
  bool supervised = false;
  std::string shared_file;
};

// The daemon's status once it has a seat in a job, or the job has ended.
admin::Status await_job(const std::filesystem::path& dir, Duration patience) {
  const JobClaim claim = JobClaim::from_environment();
  if (claim.run == JobId()) {
    await_successor(dir, patience);
  } else if (const std::optional<int32_t> status = read_end_note(dir, claim.run)) {
    return {.ended = End{*status}};
  } else {
    await_run(dir, claim.run, patience);
  }
  // Every node has a launcher, and at a job's start all of them are here.
  EmptyWatch empty(dir, patience, std::max<Duration>(patience / 16, kPollInterval));
  for (Time heard = current_time();; std::this_thread::sleep_for(kPollInterval)) {
    const Result<admin::Status> status = admin::call(dir, admin::GetStatus{});
    if (status && status->ended) must(check_job(dir, claim, Intent::kTakePart));
    const bool known = status && knows_its_job(*status);
    if (known && status->self && status->applied != Index() && JobLog(dir).last() != Index()) {
      require_run(dir, status->job, claim.run);
      claim_run(status->job);
      return *status;
    }
    const EmptyWatch::Verdict verdict =
        status && (!known || !status->in_touch) ? empty.look(*status) : EmptyWatch::Verdict();
    if (status && !verdict.lost) heard = current_time();
    if (current_time() - heard < patience || (status && !verdict.lost)) continue;
    must(check_job(dir, claim, Intent::kTakePart));
    if (verdict.lost) throw Failure(*verdict.lost);
    if (const auto end = find_end(dir).value_or(std::nullopt)) return {.ended = end};
    throw Failure(status.error());
  }
}

// The layout's rank that comes first in the set. A union begins with its first parent.
uint32_t root_rank_of(const Layout& layout, const std::string& name) {
  const auto set = std::ranges::find(layout.sets, name, &LayoutSet::name);
  if (set == layout.sets.end()) return 0;
  if (!set->parents.empty()) return root_rank_of(layout, set->parents[0]);
  return set->ranks.empty() ? 0 : set->ranks[0].first;
}

// Of the processes that have attached, in the log's order, as far as this node's disk has it.
std::vector<std::string> contacts_in(const std::filesystem::path& dir) {
  std::vector<std::string> contacts;
  try {
    JobLog log(dir);
    for (auto next = log.after(Index()); next; next = log.after(next->index)) {
      for (const Change& change : JobLog::batch_of(*next->entry).changes) {
        for (Attached& row : change.attached.rows()) {
          if (!row.contact.empty()) contacts.push_back(std::move(row.contact));
        }
      }
    }
  } catch (const Failure& failure) {
    progress(failure.what());
  }
  return contacts;
}

int launch(const Context& context, const LaunchOptions& options) {
  if (is_local_cluster(context.dir)) {
    throw Failure(PSET_BAD_ARGUMENT, "{} is a whole cluster's; give one daemon's, such as {}",
                  context.dir.string(), node_directory(context.dir, 0).string());
  }
  const LaunchFlags& flags = options.flags;
  std::ignore = flags.all_programs(context.program);  // to fail before any waiting
  launch::block_signals({});
  launch::Variables exported = launch::clear_environment();  // before any thread reads it
  const admin::Status status = await_job(context.dir, options.patience);
  if (status.ended) return conclude(context.out, *status.ended);

  // From the log, since a daemon forgets the layout once its sets exist.
  EntryPointer first = JobLog(context.dir).entry(Index(1));
  const Layout layout = JobLog::layout_in(*first);
  JobHosts hosts(context.dir, *std::exchange(first, nullptr));
  launch::Plan plan = flags.plan(layout, context.program);
  plan.binder = flags.binding.binder(hosts.part_of(status), flags.slots,
                                     launch::is_on_veth(ip_of(status.host.address)));
  if (plan.slots == 0) plan.slots = std::min(plan.binder.usual_slots(), launch::kMaxSlots);
  plan.root_rank = root_rank_of(layout, plan.set);
  plan.host_of = [&](NodeId node) { return hosts.host_of(node); };
  plan.dir = std::filesystem::absolute(context.dir);  // ranks may run in another folder
  plan.node_name = status.host.name;
  plan.job = status.job;
  plan.ends_at = status.settings.ends_at;
  plan.exported = std::move(exported);
  plan.long_pmi_lines = launch::read_long_pmi_lines(plan.programs);
  if (is_loopback(ip_of(status.host.address))) plan.shared_cores = core_count();
  const std::filesystem::path mend = program_beside_us("pset-preload.so");
  if (flags.preloads && exists(mend)) plan.preload = mend;
  const std::filesystem::path libpmi = program_beside_us("../lib/pset/pmi/libpmi.so.0");
  if (exists(libpmi)) plan.libpmi = libpmi.lexically_normal();
  plan.policy.grace = options.grace;
  plan.policy.long_grace = options.long_grace;
  plan.policy.stall = options.stall;
  plan.policy.ride_through = status.settings.node_timeout / 2;
  plan.policy.tells_end = !options.supervised;
  plan.frozen_limit = status.settings.process_timeout;
  plan.patience = options.patience;
  plan.shared_file = options.shared_file;
  const auto keeps = [](const WorldTerms& world) { return world.limits.keep.value_or(0) > 0; };
  if (flags.keep_bytes != 0 || std::ranges::any_of(layout.worlds, keeps)) {
    plan.keep = {flags.keep_bytes, context.dir,
                 must(find_job_note(context.dir).and_then(launch::identity_in)), status.host.rack};
  }
  plan.flush = flags.flush.settings(plan, layout);
  plan.first_rank = options.first_rank ? *options.first_rank
                                       : agree_on_first_rank(context.dir, status, plan.slots,
                                                             layout, options.patience);
  plan.contacts_in_order = [&] { return contacts_in(context.dir); };
  return must(launch::run_launcher(plan));
}

void read_graces(LaunchOptions& options, const std::string& text) {
  const auto read = [](std::string_view part) {
    const Result<Duration> parsed = parse_duration(part);
    if (!parsed) throw CLI::ValidationError("--grace", parsed.error().message);
    return *parsed;
  };
  const size_t comma = text.find(',');
  options.grace = read(text.substr(0, comma));
  options.long_grace = comma == std::string::npos ? options.grace : read(text.substr(comma + 1));
  if (options.long_grace < options.grace)
    throw CLI::ValidationError("--grace", "its second time must not be shorter than its first");
}

struct CheckpointOptions {
  int64_t value = 0;
  Duration timeout = std::chrono::seconds(60);
};

// Waits for calls, and counts only the time in which we run: the launcher stops this command with
// its rank in an outage.
class Waiter {
 public:
  Waiter(pset_process& process, Duration limit) : process_(process), left_(limit) {}

  [[nodiscard]] bool has_time() const { return left_ > Duration(); }

  void pause() {
    constexpr std::chrono::milliseconds kStep{50};
    pollfd news{pset_descriptor(&process_), POLLIN};
    poll(&news, 1, kStep.count());
    pset_acknowledge(&process_);
    const Time now = current_time();
    left_ -= std::min<Duration>(now - std::exchange(counted_, now), 2 * kStep);
  }

  // PSET_PENDING if the time is up.
  [[nodiscard]] pset_status finish(pset_request* request) {
    pset_status status = pset_test(request, nullptr);
    for (; status == PSET_PENDING && has_time(); status = pset_test(request, nullptr)) pause();
    if (status == PSET_PENDING) pset_cancel(request);
    return status;
  }

 private:
  pset_process& process_;
  Duration left_;
  Time counted_ = current_time();
};

// From a rank's variables, and not from its world's file, which is lost if /dev/shm is emptied.
std::pair<JobId, SetName> own_world() {
  const auto variable = [](const char* name) {
    const char* value = std::getenv(name);
    if (value != nullptr && *value != '\0') return value;
    if (std::getenv("PSET_IN_PLACE") != nullptr) {
      throw Failure(PSET_NOT_FOUND,
                    "with the MPI library, the program itself must run this, after it has rebuilt "
                    "the launcher's set; or it can call pset_commit");
    }
    throw Failure(PSET_NOT_FOUND, "{} is not set: `pset launch` did not start this", name);
  };
  const auto number = [&](const char* name) { return std::strtoull(variable(name), nullptr, 10); };
  return {JobId(number("PSET_WORLD_JOB")), {variable("PSET_SET"), Version(number("PSET_VERSION"))}};
}

int checkpoint(const Context& context, const CheckpointOptions& options) {
  const auto [job, name] = own_world();
  const pset_options observing{.directory = context.dir.c_str(), .role = PSET_ROLE_OBSERVER};
  pset_process* attached = nullptr;
  pset_request* request = nullptr;
  check(pset_attach_start(&observing, PSET_FOREVER, &attached, &request));
  const ProcessHandle process(attached);
  Waiter waiter(*attached, options.timeout);
  Error last{PSET_UNREACHABLE, "the daemon does not answer"};
  pset_status status = waiter.finish(request);
  if (status == PSET_PENDING) throw Failure(last);
  check(status);
  if (pset_job(attached) != job.value) {
    throw Failure(PSET_SUPERSEDED, "this world is of another job than the one in {}",
                  context.dir.string());
  }

  last = {PSET_UNKNOWN, "the commit was not confirmed in time, and may yet take effect"};
  while (true) {
    check(pset_commit_start(attached, name.name.c_str(), name.version.value, options.value,
                            PSET_FOREVER, &request));
    status = waiter.finish(request);
    if (status == PSET_PENDING) throw Failure(last);
    if (status != PSET_UNKNOWN && status != PSET_NO_QUORUM && status != PSET_UNREACHABLE) break;
    last = {status, pset_error_message()};
    if (!waiter.has_time()) break;
    waiter.pause();
  }
  check(status);
  if (context.out.is_json()) {
    context.out.say({{"checkpoint", options.value}},
                    fmt::format("{} has committed checkpoint {}", to_string(name), options.value));
  }
  return kExitOk;
}

struct KeepOptions {
  int64_t number = 0;
  std::string wait;  // "memory" or "disk"
};

int seal(const Context& context, const KeepOptions& options) {
  const pset_status status = pset_keep(options.number);
  if (status == PSET_TIMED_OUT) {
    if (context.out.is_json()) context.out.say({{"skipped", options.number}}, "");
    progress(pset_error_message());
    return EX_TEMPFAIL;
  }
  check(status);
  if (!options.wait.empty()) {
    const pset_keep_level level = options.wait == "disk" ? PSET_ON_DISK : PSET_IN_MEMORY;
    const pset_status waited = pset_keep_wait(options.number, level, PSET_FOREVER, nullptr);
    if (waited == PSET_NOT_FOUND) {
      progress(pset_error_message());
      return EX_TEMPFAIL;
    }
    check(waited);
  }
  if (context.out.is_json()) {
    context.out.say({{"sealed", options.number}},
                    fmt::format("checkpoint {} is sealed", options.number));
  }
  return kExitOk;
}

}  // namespace

void add_launch(Commands& commands) {
  auto [app, options] = commands.add(
      "launch", "Run this node's ranks of an MPI job, and restart them after a fault", launch);
  options.flags.add_flags(app, "its cores");
  app.add_option("--first-rank", options.first_rank,
                 "The first slot's rank in the layout [after all earlier nodes' slots]")
      ->check(CLI::Range(0U, kMaxProcesses));
  app.add_option_function<std::string>(
         "--grace", std::bind_front(read_graces, std::ref(options)),
         "How long ranks that are asked to exit may take, and how long if their launcher was "
         "signalled")
      ->type_name("TIME[,TIME]")
      ->default_str(format_duration(options.grace))
      ->take_last();  // the Slurm script gives one before the user's
  add_duration(app, "--patience", options.patience, "Give up when no daemon answers for this long");
  add_duration(app, "--stall", options.stall,
               "Leave the job when this node has held up its ranks for so long; 0 waits for ever");
  app.add_flag("--supervised", options.supervised)->group("");  // pset run tells of the job's end
  app.add_option("--shared-file", options.shared_file)->group("");
  add_program(app);

  auto committing = commands.add(
      "checkpoint", "From a rank: commit a number that the next world is told", checkpoint);
  committing.app.add_option("value", committing.options.value, "The checkpoint that is complete")
      ->required();
  add_duration(committing.app, "--timeout", committing.options.timeout, "Give up after this long");

  auto sealing =
      commands.add("keep", "From a rank: seal $PSET_KEEP/next as a checkpoint in memory", seal);
  sealing.app.add_option("number", sealing.options.number, "The checkpoint's, on every rank")
      ->required();
  sealing.app
      .add_option("--wait", sealing.options.wait, "Then wait until it is committed, or flushed")
      ->check(CLI::IsMember({"memory", "disk"}));
}

}  // namespace pset::cli
