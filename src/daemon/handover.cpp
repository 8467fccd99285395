#include "daemon/handover.hpp"

#include <fcntl.h>

#include <thread>

#include "base/address.hpp"
#include "base/fresh_name.hpp"
#include "base/own_folder.hpp"
#include "base/stride.hpp"
#include "daemon/held_port.hpp"
#include "daemon/log_shelving.hpp"
#include "local/end_note.hpp"
#include "local/job_note.hpp"
#include "node/parting.hpp"
#include "storage/durable_log.hpp"
#include "wire/stream.hpp"

namespace pset {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kRetryInterval = 20ms;
// The daemon of a job that has ended may be waiting for a node that has yet to hear of it.
constexpr Duration kAfterAnEnd = Parting::kLongest + 2s;

// Tries for as long as the failure is a PSET_CONFLICT, up to `limit`. A daemon at `holder` whose
// job has ended is waited for, since it stays only while its ranks save their state.
template <class Attempt>
auto patiently(Logger& logger, Duration limit, Address holder, Attempt attempt) {
  Time give_up_at = current_time() + limit;
  for (bool told = false;; told = true) {
    if (current_time() + limit / 2 >= give_up_at && has_end_sign(holder))
      give_up_at = current_time() + kAfterAnEnd;
    auto outcome = attempt();
    if (outcome || outcome.error().status != PSET_CONFLICT || current_time() >= give_up_at) {
      return outcome;
    }
    if (!told) logger.say("waiting for an earlier daemon to leave");
    std::this_thread::sleep_for(kRetryInterval);
  }
}

// The job's callers have the daemon's environment, or else the name that --job has given it.
void keep_callers_out(const DaemonOptions& options, Obstacle obstacle) {
  contest(options.dir, options.claim, obstacle);
  contest(options.dir, {options.job.name}, obstacle);
}

// The processes of a job that is refused the directory will still look for their daemon there.
Result<DirectoryLock> lock_or_contest(const DaemonOptions& options) {
  Result<DirectoryLock> lock = lock_directory(options.dir);
  if (lock || lock.error().status != PSET_CONFLICT) return lock;
  const Result<JobNote> holder = read_job_note(options.dir);
  const bool same = holder && holder->identity == options.job;
  // Nor may they take an end for their own, while its daemon has yet to go.
  if (holder && (!same || read_end_note(options.dir))) {
    keep_callers_out(options, same ? Obstacle::kAnEnd : Obstacle::kAnotherJob);
  }
  if (!holder || same) return lock;
  const std::string& name = holder->identity.name;
  return fail(PSET_CONFLICT, "{}, for {}{}; give each job a directory of its own",
              lock.error().message, describe_job(name),
              name == options.job.name ? " with another host list" : "");
}

void note_refusal(const std::filesystem::path& dir, const Error& error) {
  if (error.status != PSET_CONFLICT || is_contested(dir)) return;
  if (const auto holder = read_job_note(dir); holder && is_fresh_name(holder->identity.name))
    return;
  // A local cluster has addresses of its own, so this daemon can't be a second job's.
  if (id_of(dir / ".." / kClusterLockName)) return;
  if (const Result<Descriptor> folder = open_own_folder(dir))
    std::ignore = open_in(*folder, kRefusedName, O_WRONLY | O_CREAT);
}

// Commands would look at the cluster's nodes, and not at this daemon.
Result<> check_not_a_cluster(const DaemonOptions& options) {
  if (!id_of(options.dir / kClusterLockName) || read_log_header(options.dir)) return {};
  keep_callers_out(options, Obstacle::kAnotherJob);
  return fail(PSET_BAD_ARGUMENT,
              "{} is a whole cluster's, of pset up or pset run; give the daemon another --dir",
              options.dir.string());
}

// A daemon would rename these, as damaged files of its own. Where none has run, they are a user's.
Result<> check_names_are_free(const fs::path& dir) {
  if (id_of(dir / kLockName) || read_job_note(dir) || read_log_header(dir)) return {};
  for (const char* name : {log_format::kFileName, log_format::kArchiveName}) {
    if (!id_of(dir / name)) continue;
    return fail(PSET_BAD_ARGUMENT, "{} is in the way; give the daemon a --dir of its own",
                (dir / name).string());
  }
  return {};
}

// Only a log that may be another node's is read for this.
Result<> check_address(const DaemonOptions& options) {
  const std::optional<log_format::FileHeader> header = read_log_header(options.dir);
  if (!header || header->owner == options.self.address) return {};
  return DurableLog::find({options.dir, options.self.address}).map([](const auto&) {});
}

// Without a name of its own, a new job's empty daemon is byte for byte an earlier job's after a
// reboot.
Result<> check_named(const DaemonOptions& options) {
  if (is_fresh_name(options.job.name) || options.allow_unnamed) return {};
  const Result<bool> begun = has_log_of(options.dir, options.job);
  if (!begun || *begun) return begun.map([](bool) {});
  // The rest of its script must not take an earlier job's end for its own.
  if (holds_an_end(options.dir)) keep_callers_out(options, Obstacle::kAnEnd);
  return fail(PSET_BAD_ARGUMENT,
              "the job needs a name that no other run has: export PSET_JOB=$(pset name) once, for "
              "its daemons and processes; to do without, give --allow-unnamed");
}

Result<> settle_in(const DaemonOptions& options, const DirectoryLock& lock, Logger& logger) {
  if (Result<> named = check_named(options); !named) return named;
  return clear_for(options.dir, options.job, logger).and_then([&] {
    Result<> ours = check_address(options);
    // A full disk must not keep the daemon from its processes. It writes the note when it can.
    if (const Result<> noted = ours ? leave_note(options, lock) : Result<>(); !noted) {
      logger.say(noted.error().message);
    }
    // A script that is run again must not take the first run's end for its own.
    if (holds_an_end(options.dir)) keep_callers_out(options, Obstacle::kAnEnd);
    return ours;
  });
}

// Jobs with ports of their own still share this one.
Result<> await_metrics_port(const DaemonOptions& options, Logger& logger) {
  if (!options.metrics ||
      patiently(logger, kAfterAnEnd, *options.metrics, [&] { return hold_port(*options.metrics); }))
    return {};
  return fail(PSET_CONFLICT, "cannot listen on {} for --metrics: address already in use",
              to_string(*options.metrics));
}

// Every process reads the note, so it must stay short. Neighbours in the list fail together.
std::vector<Address> some_of(const std::vector<Host>& hosts) {
  constexpr size_t kMost = 32;
  const size_t stride = scattering_stride(hosts.size());
  std::vector<Address> some;
  for (size_t turn = 0; turn < hosts.size() && some.size() < kMost; ++turn) {
    const Address address = hosts[turn * stride % hosts.size()].address;
    if (!is_unknown(address)) some.push_back(address);
  }
  return some;
}

}  // namespace

JobNote note_for(const DaemonOptions& options, const Result<JobNote>& old) {
  JobNote note{options.job, options.claim.scheduled, options.self.address, options.key_file};
  if (old && old->identity == note.identity && note.scheduled.empty()) {
    note.scheduled = old->scheduled;
  }
  note.some_hosts =
      old && old->identity == note.identity ? old->some_hosts : some_of(options.hosts);
  // Two runs can share a scheduler's job. Only an earlier release's job goes by that name alone.
  const bool is_schedulers = !note.scheduled.empty() && !is_fresh_name(options.job.name);
  note.wants_name = !options.job.name.empty() && !is_schedulers && !options.allow_unnamed;
  return note;
}

// A restart writes nothing, so it needs no room on the disk.
Result<> leave_note(const DaemonOptions& options, const DirectoryLock& lock) {
  const Result<JobNote> old = read_job_note(options.dir);
  const JobNote note = note_for(options, old);
  if (old && old->fields() == note.fields()) return {};
  return leave_job_note(lock.directory(), note);
}

void show_end(const DaemonOptions& options) {
  raise_end_sign(options.self.address);
  if (options.metrics) raise_end_sign(*options.metrics);
}

Result<DirectoryLock> take_over(const DaemonOptions& options, Logger& logger) {
  const Duration for_lock = read_end_note(options.dir) ? kAfterAnEnd : kHandoverTime;
  const Address holder = read_job_note(options.dir).value_or(JobNote()).address;
  return check_not_a_cluster(options)
      .and_then([&] { return check_names_are_free(options.dir); })
      .and_then([&] {
        return patiently(logger, for_lock, holder, [&] { return lock_or_contest(options); })
            .or_else([&](const Error& error) { note_refusal(options.dir, error); });
      })
      .and_then([&](DirectoryLock lock) {
        const auto take_port = [&] { return hold_port(options.self.address); };
        Result<Descriptor> port = take_port();
        return settle_in(options, lock, logger)
            .and_then([&] {
              return port ? std::move(port)
                          : patiently(logger, kAfterAnEnd, options.self.address, take_port);
            })
            .and_then([&](const Descriptor&) { return await_metrics_port(options, logger); })
            // The next daemon will find the directory there, and not sync its name.
            .or_else([&](const Error&) { std::ignore = lock.renew(); })
            .map([&] { return std::move(lock); });
      });
}

}  // namespace pset
