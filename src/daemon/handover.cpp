#include "daemon/handover.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <fstream>
#include <thread>

#include "base/hash.hpp"
#include "local/end_note.hpp"
#include "local/job_note.hpp"
#include "local/tether.hpp"
#include "storage/data_directory.hpp"
#include "storage/stored_log.hpp"
#include "wire/stream.hpp"

namespace pset {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kRetryInterval = 20ms;

// Tries for as long as the failure is a PSET_CONFLICT, up to kHandoverTime.
template <class Attempt>
auto patiently(Logger& logger, Attempt attempt) {
  const Time give_up_at = current_time() + kHandoverTime;
  for (bool told = false;; told = true) {
    auto outcome = attempt();
    if (outcome || outcome.error().status != PSET_CONFLICT || current_time() >= give_up_at) {
      return outcome;
    }
    if (!told) logger.say("waiting for an earlier daemon to leave");
    std::this_thread::sleep_for(kRetryInterval);
  }
}

// Any other trouble is for the real listener to report.
Result<> check_port(Address address) {
  const Descriptor probe(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  ::setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  const sockaddr_in name{.sin_family = AF_INET,
                         .sin_port = htons(port_of(address)),
                         .sin_addr = {htonl(ip_of(address))}};
  if (::bind(probe.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0 ||
      errno != EADDRINUSE) {
    return {};
  }
  return fail(PSET_CONFLICT,
              "cannot listen on {}: address already in use; if another job has it, give all of "
              "this job's daemons another --job or --port",
              to_string(address));
}

// The processes of a job that is refused the directory will still look for their daemon there.
Result<DirectoryLock> lock_or_contest(const DaemonOptions& options) {
  Result<DirectoryLock> lock = lock_directory(options.dir);
  if (lock || lock.error().status != PSET_CONFLICT) return lock;
  const Result<JobNote> holder = read_job_note(options.dir);
  if (!holder || holder->identity == options.job) return lock;
  contest(options.dir, options.claim);
  const std::string& name = holder->identity.name;
  return fail(PSET_CONFLICT, "{}, for {}{}; give each job a directory of its own",
              lock.error().message, describe_job(name),
              name == options.job.name ? " with another host list" : "");
}

std::optional<std::vector<Host>> first_roster(const fs::path& dir) {
  const auto log = StoredLog::open_read_only(dir);
  if (!log || (*log)->state().last == Index()) return std::nullopt;
  const Result<EntryPointer> first = only_at(Index(1), (*log)->recall(Index()));
  if (!first || !(*first)->roster) return std::nullopt;
  std::vector<Host> hosts;
  for (const NewSeat& seat : (*first)->roster->added) hosts.push_back(seat.host);
  return hosts;
}

// Of the list that began the roster, had it been written with names or with addresses.
uint64_t digest_as_listed(const std::vector<Host>& roster, bool by_name) {
  HostList list;
  for (const Host& host : roster) {
    const std::string name = host.name.substr(0, host.name.find(':'));
    list.push_back({.host = by_name ? name : ip_to_string(ip_of(host.address)),
                    .port = port_of(host.address)});
  }
  return digest_of(list);
}

// Whose log the directory holds; `job` is the answer when nothing speaks against it. Without a
// note the log has only its roster to go by. A job that never had a note had no name either.
JobIdentity owner_of(const fs::path& dir, const JobIdentity& job) {
  const Result<JobNote> note = read_job_note(dir);
  if (note) return note->identity;
  const auto roster = first_roster(dir);
  if (!roster) return job;
  return {note.error().status == PSET_NOT_FOUND ? "" : job.name,
          digest_as_listed(*roster, digest_as_listed(*roster, false) != job.hosts)};
}

fs::path shelf_for(const fs::path& dir, const JobIdentity& job) {
  return dir / kEarlierName / fmt::format("{:016x}", hash_bytes(job.name, job.hosts));
}

// The log goes last. Until it has, the next start finds the same work to do. Its archive is in both
// places meanwhile.
Result<> move_job(const fs::path& from, const fs::path& to) {
  std::error_code error;
  fs::create_directories(to, error);
  const fs::path archive = log_format::kArchiveName;
  if (!error && fs::exists(from / archive, error)) {
    fs::remove(to / archive, error);
    fs::create_hard_link(from / archive, to / archive, error);
    if (Result<> named = sync_directory(to); !named) return named;
  }
  for (const std::string_view name :
       std::initializer_list<std::string_view>{kTetherFile, kEndNoteName, log_format::kFileName}) {
    if (!error && fs::exists(from / name, error)) fs::rename(from / name, to / name, error);
  }
  if (error) {
    return fail(PSET_SYSTEM_ERROR, "cannot move a job's files from {} to {}: {}", from.string(),
                to.string(), error.message());
  }
  return sync_directory(to).and_then([&] { return sync_directory(from); }).map([&] {
    fs::remove(from / archive, error);
  });
}

Result<> set_aside(const fs::path& dir, const JobIdentity& owner, Logger& logger) {
  if (!fs::exists(dir / log_format::kFileName)) return {};
  const fs::path shelf = shelf_for(dir, owner);
  return move_job(dir, shelf).map([&] {
    logger.say(fmt::format(
        "the log here was of {}, with another name or host list; it is now in {}, and comes back "
        "if a daemon is started here with that job's --job and hosts",
        describe_job(owner.name), shelf.string()));
  });
}

Result<> bring_back(const fs::path& dir, const JobIdentity& job, Logger& logger) {
  const fs::path shelf = shelf_for(dir, job);
  if (fs::exists(dir / log_format::kFileName) || !fs::exists(shelf / log_format::kFileName)) {
    return {};
  }
  remove_end_note(dir);  // one that has lost its log says nothing of this one
  return move_job(shelf, dir).map([&] {
    ::rmdir(shelf.c_str());
    logger.say(fmt::format("took this job's log back from {}", shelf.string()));
  });
}

Result<> settle_in(const DaemonOptions& options, Logger& logger) {
  if (const JobIdentity owner = owner_of(options.dir, options.job); owner != options.job) {
    if (Result<> cleared = set_aside(options.dir, owner, logger); !cleared) return cleared;
    for (const auto name : {kContestedName, kJobNoteName}) ::unlink((options.dir / name).c_str());
  }
  // A full disk must not keep the daemon from its processes. An empty note reads as a damaged one.
  if (const Result<> noted = leave_note(options); !noted) {
    logger.say(noted.error().message);
    std::ofstream(options.dir / kJobNoteName, std::ios::app).flush();
  }
  return bring_back(options.dir, options.job, logger).map([&] {
    // A script that is run again must not take the first run's end for its own.
    if (read_end_note(options.dir)) contest(options.dir, options.claim);
  });
}

}  // namespace

// A restart writes nothing, so it needs no room on the disk.
Result<> leave_note(const DaemonOptions& options) {
  JobNote note{options.job, options.claim.scheduled, options.self.address, options.key_file};
  const Result<JobNote> old = read_job_note(options.dir);
  if (old && old->identity == note.identity) {
    if (note.scheduled.empty()) note.scheduled = old->scheduled;
    if (old->fields() == std::as_const(note).fields()) return {};
  }
  const std::string bytes = format_job_note(note);
  const fs::path path = options.dir / kJobNoteName;
  const std::string draft = path.string() + ".new";
  const Descriptor file(::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!file || ::write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes) ||
      ::fsync(file.get()) != 0 || ::rename(draft.c_str(), path.c_str()) != 0) {
    return fail_errno("write " + path.string());
  }
  return sync_directory(options.dir);
}

Result<DirectoryLock> take_over(const DaemonOptions& options, Logger& logger) {
  return patiently(logger, [&] { return lock_or_contest(options); })
      .and_then([&](DirectoryLock lock) {
        return settle_in(options, logger)
            .and_then(
                [&] { return patiently(logger, [&] { return check_port(options.self.address); }); })
            .map([&] { return std::move(lock); });
      });
}

std::optional<std::vector<Host>> recall_hosts(const fs::path& dir, const JobIdentity& job) {
  return owner_of(dir, job) == job ? first_roster(dir) : std::nullopt;
}

}  // namespace pset
