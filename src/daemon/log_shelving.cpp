#include "daemon/log_shelving.hpp"

#include <algorithm>

#include "base/address.hpp"
#include "base/hash.hpp"
#include "local/end_note.hpp"
#include "local/job_note.hpp"
#include "local/tether.hpp"
#include "storage/archive_writer.hpp"
#include "storage/data_directory.hpp"
#include "storage/stored_log.hpp"
#include "wire/hosts.hpp"

namespace pset {
namespace {

namespace fs = std::filesystem;
using log_format::kArchiveName;
using log_format::kFileName;

constexpr uint32_t kFirstFormatWithNames = 3;
constexpr uint32_t kFirstFormatThatNamesItsJob = 5;
// The shelf of a log whose job is not known.
constexpr std::string_view kUnknown = "unknown";
constexpr std::string_view kTagName = "_pset.owner";
constexpr std::string_view kReleasedTagName = "log.owner";  // up to release 0.4.0

// An error must not pass for a missing file.
Result<bool> is_there(const fs::path& path) {
  if (id_of(path)) return true;
  if (errno == ENOENT) return false;
  return fail_errno("examine " + path.string());
}

// One that is missing has nothing to move. A link moves as it is, even if it leads nowhere.
Result<> move(const fs::path& from, const fs::path& to) {
  if (::rename(from.c_str(), to.c_str()) == 0 || errno == ENOENT) return {};
  return fail_errno(fmt::format("move {} to {}", from.string(), to.string()));
}

// ---- Whose log it is ----

struct Owner {
  std::string shelf;  // its name, which is a digest of the job's identity
  std::string description;

  [[nodiscard]] static Owner of(const JobIdentity& job) {
    return {fmt::format("{:016x}", hash_bytes(job.name, job.hosts)), describe_job(job.name)};
  }
  [[nodiscard]] bool is(const JobIdentity& job) const { return shelf == of(job).shelf; }
};

// The salt ties the tag to one log.
std::string start_of_tag(const log_format::FileHeader& header) {
  return fmt::format("{:016x}.", header.salt);
}

// An old log's shelf is all that says whose it is. Before it leaves, that goes into a link's text,
// which needs no room and is synced with the directory.
Result<> tag_old_log(const fs::path& shelf, const fs::path& dir, const JobIdentity& job) {
  const auto read = examine_log_header(shelf);
  if (!read) return tl::unexpected(read.error());
  const std::optional<log_format::FileHeader>& header = *read;
  if (!header || header->version >= kFirstFormatThatNamesItsJob) return {};
  const fs::path tag = dir / kTagName;
  ::unlink(tag.c_str());
  if (::symlink((start_of_tag(*header) + Owner::of(job).shelf).c_str(), tag.c_str()) != 0) {
    return fail_errno("make " + tag.string());
  }
  return sync_directory(dir);
}

// As the log says, or else the note or the tag. Old logs can be long, and are not read for this.
Result<std::optional<Owner>> recorded_owner(const fs::path& dir) {
  const auto read = examine_log_header(dir);
  if (!read) return tl::unexpected(read.error());
  const std::optional<log_format::FileHeader>& header = *read;
  if (!header || header->version >= kFirstFormatThatNamesItsJob) {
    const auto log = StoredLog::open_read_only(dir);
    if (log && (*log)->job()) return Owner::of(*(*log)->job());
    if (!log && log.error().status == PSET_SYSTEM_ERROR) return tl::unexpected(log.error());
  }
  const Result<JobNote> note = read_job_note(dir);
  if (note) return Owner::of(note->identity);
  if (!header) return std::nullopt;
  if (note.error().status != PSET_NOT_FOUND) return tl::unexpected(note.error());
  std::error_code missing;
  std::string tag = fs::read_symlink(dir / kTagName, missing);
  if (missing) tag = fs::read_symlink(dir / kReleasedTagName, missing);
  const std::string start = start_of_tag(*header);
  if (!tag.starts_with(start) || tag.find('/') != std::string::npos) return std::nullopt;
  return Owner{tag.substr(start.size()), "an older release's job"};
}

fs::path shelf_for(const fs::path& dir, const std::optional<Owner>& owner) {
  return dir / kEarlierName / (owner ? std::string_view(owner->shelf) : kUnknown);
}

std::optional<std::vector<Host>> first_roster(StoredLog& log) {
  if (log.state().last == Index()) return std::nullopt;
  const Result<EntryPointer> first = only_at(Index(1), log.recall(Index()));
  if (!first || !(*first)->roster) return std::nullopt;
  std::vector<Host> hosts;
  for (const NewSeat& seat : (*first)->roster->added) hosts.push_back(seat.host);
  return hosts;
}

// Of the list that began the roster, had it been written with names or with addresses. A host that
// did not resolve has only its name. Its port is in that, or else it is the job's `usual_port`.
uint64_t digest_as_listed(const std::vector<Host>& roster, bool by_name, uint16_t usual_port) {
  HostList list;
  for (const Host& host : roster) {
    ListedHost listed = parse_host(host.name, usual_port).value_or(ListedHost());
    if (!is_unknown(host.address)) {
      listed.port = port_of(host.address);
      if (!by_name) listed.host = ip_to_string(ip_of(host.address));
    }
    list.push_back(std::move(listed));
  }
  return digest_of(list);
}

bool was_listed_for(const std::vector<Host>& roster, const JobIdentity& job) {
  const auto plain = std::ranges::find_if(roster, [](const Host& host) {
    return !is_unknown(host.address) && host.name.find(':') == std::string::npos;
  });
  const uint16_t port =
      plain != roster.end() ? port_of(plain->address) : default_port_for(job.name);
  return digest_as_listed(roster, true, port) == job.hosts ||
         digest_as_listed(roster, false, port) == job.hosts;
}

bool shows_an_end(StoredLog& log) {
  return log.find_end(log.state().commit).value_or(std::nullopt).has_value();
}

// For a log whose owner is recorded nowhere. Its hosts and ports are all that there is to go by,
// and a named job's port follows from its name, unless one was given. A new job must not inherit an
// end.
Result<bool> may_be_of(const fs::path& dir, const JobIdentity& job) {
  const auto log = StoredLog::open_read_only(dir);
  if (!log && log.error().status == PSET_SYSTEM_ERROR) return tl::unexpected(log.error());
  const auto roster = log ? first_roster(**log) : std::nullopt;
  if (!roster) return !log || (*log)->state().last == Index();
  if (!was_listed_for(*roster, job)) return false;
  return job.name.empty() ||
         ((*log)->header().value().version >= kFirstFormatWithNames && !shows_an_end(**log));
}

// A guess must not keep a job from a log that is known to be its own.
Result<bool> is_of(const fs::path& dir, const std::optional<Owner>& owner, const JobIdentity& job) {
  if (owner) return owner->is(job);
  return is_there(shelf_for(dir, Owner::of(job)) / kFileName).and_then([&](bool has_its_own) {
    return has_its_own ? false : may_be_of(dir, job);
  });
}

Result<bool> is_of(const fs::path& dir, const JobIdentity& job) {
  return recorded_owner(dir).and_then([&](const auto& owner) { return is_of(dir, owner, job); });
}

// ---- Shelves ----

Result<std::vector<fs::path>> all_shelves(const fs::path& dir) {
  std::vector<fs::path> shelves;
  std::error_code error;
  for (fs::directory_iterator shelf(dir / kEarlierName, error); shelf != fs::directory_iterator();
       shelf.increment(error)) {
    std::error_code dangling;
    if (shelf->is_directory(dangling)) shelves.push_back(*shelf);
  }
  if (error && error != std::errc::no_such_file_or_directory &&
      error != std::errc::not_a_directory) {
    return fail(PSET_SYSTEM_ERROR, "cannot list {}: {}", (dir / kEarlierName).string(),
                error.message());
  }
  std::ranges::sort(shelves);
  return shelves;
}

fs::path numbered(const fs::path& shelf) {
  for (unsigned number = 1;; ++number) {
    fs::path free = fmt::format("{}.{}", shelf.string(), number);
    if (!id_of(free)) return free;
  }
}

// Gives a shelf that is in use a number, which frees its name.
Result<> vacate(const fs::path& shelf) {
  return is_there(shelf / kFileName).and_then([&](bool in_use) -> Result<> {
    return in_use ? move(shelf, numbered(shelf)) : Result<>();
  });
}

Result<> share_archive(const fs::path& from, const fs::path& to) {
  const fs::path source = from / kArchiveName;
  const fs::path target = to / kArchiveName;
  return is_there(source).and_then([&](bool there) -> Result<> {
    if (!there) return {};
    if (const std::optional<FileId> shared = id_of(target); !shared || shared != id_of(source)) {
      if (Result<> kept = move_aside(target); !kept) return kept;
      if (::link(source.c_str(), target.c_str()) != 0) return fail_errno("make " + target.string());
    }
    return sync_directory(to);
  });
}

// The log goes last. Until it has, the next start finds the same work to do. Its archive is in both
// places meanwhile. `to` must exist, and have no log.
Result<> move_job(const fs::path& from, const fs::path& to) {
  adopt_end_note(from);
  Result<> moved = share_archive(from, to);
  for (const std::string_view name : {kTetherFile, kEndNoteName, std::string_view(kFileName)}) {
    moved = moved.and_then([&] { return move(from / name, to / name); });
  }
  return moved.and_then([&] { return sync_directory(to); })
      .and_then([&] { return sync_directory(from); })
      .map([&] { ::unlink((from / kArchiveName).c_str()); });
}

// Release 0.2.0 shelves a log without its archive, and a kill can leave a second name of one.
Result<> return_stray_archive(const fs::path& dir) {
  const auto belongs_in = [&](const fs::path& place) {
    const std::optional<log_format::FileHeader> header = read_log_header(place);
    return header && is_archive_of(dir / kArchiveName, header->salt);
  };
  if (!id_of(dir / kArchiveName) || belongs_in(dir)) return {};
  const Result<std::vector<fs::path>> shelves = all_shelves(dir);
  if (!shelves) return tl::unexpected(shelves.error());
  for (const fs::path& shelf : *shelves) {
    const std::optional<FileId> own = id_of(shelf / kArchiveName);
    if (!belongs_in(shelf) || (own && own != id_of(dir / kArchiveName))) continue;
    return share_archive(dir, shelf).map([&] { ::unlink((dir / kArchiveName).c_str()); });
  }
  return {};
}

// It has only its header, and says nothing.
bool is_blank(const fs::path& dir) {
  std::error_code unknown;
  return fs::file_size(dir / kFileName, unknown) == log_format::kFileHeaderBytes &&
         read_log_header(dir);
}

bool has_only_enlisted(const fs::path& dir) {
  const auto header = read_log_header(dir);
  if (!header || header->version != log_format::kVersion) return false;  // old logs can be long
  const auto log = StoredLog::open_read_only(dir);
  return log && (*log)->has_only_enlisted();
}

Result<> shelve(const fs::path& dir, const fs::path& shelf) {
  if (Result<> vacated = vacate(shelf); !vacated) return vacated;
  std::error_code error;
  fs::create_directories(shelf, error);
  if (error) return fail(PSET_SYSTEM_ERROR, "cannot make {}: {}", shelf.string(), error.message());
  return sync_directory(dir / kEarlierName).and_then([&] { return move_job(dir, shelf); });
}

Result<> set_aside(const fs::path& dir, const std::optional<Owner>& owner, Logger& logger) {
  const fs::path shelf = shelf_for(dir, owner);
  return is_there(dir / kFileName).and_then([&](bool there) -> Result<> {
    if (!there) return {};
    return shelve(dir, shelf).map([&] {
      logger.say(fmt::format(
          "the log here was of {}, with another name or host list; it is now in {}, and comes back "
          "if a daemon is started here with that job's --job and hosts",
          owner ? owner->description : "an older release's job", shelf.string()));
    });
  });
}

Result<std::optional<fs::path>> find_shelf(const fs::path& dir, const JobIdentity& job) {
  const fs::path own = shelf_for(dir, Owner::of(job));
  const Result<bool> shelved = is_there(own / kFileName);
  if (!shelved) return tl::unexpected(shelved.error());
  if (*shelved) return own;
  const Result<std::vector<fs::path>> shelves = all_shelves(dir);
  if (!shelves) return tl::unexpected(shelves.error());
  for (const fs::path& shelf : *shelves) {
    if (!shelf.filename().string().starts_with(kUnknown)) continue;
    const Result<bool> fits = examine_log_header(shelf).and_then(
        [&](const auto& header) { return header ? may_be_of(shelf, job) : false; });
    if (!fits) return tl::unexpected(fits.error());
    if (*fits) return shelf;
  }
  return std::nullopt;
}

Result<> bring_back(const fs::path& dir, const JobIdentity& job, Logger& logger) {
  const Result<bool> has_log = is_there(dir / kFileName);
  if (!has_log || *has_log) return has_log.map([](bool) {});
  remove_end_note(dir);  // one that has lost its log says nothing of the next
  return find_shelf(dir, job).and_then([&](const std::optional<fs::path>& shelf) -> Result<> {
    if (!shelf) return {};
    return tag_old_log(*shelf, dir, job).and_then([&] { return move_job(*shelf, dir); }).map([&] {
      ::rmdir(shelf->c_str());
      logger.say(fmt::format("took this job's log back from {}", shelf->string()));
    });
  });
}

}  // namespace

Result<> clear_for(const fs::path& dir, const JobIdentity& job, Logger& logger) {
  adopt_job_note(dir);
  adopt_end_note(dir);
  const Result<std::optional<Owner>> owner = recorded_owner(dir);
  const Result<bool> ours =
      owner.and_then([&](const auto& known) { return is_of(dir, known, job); });
  if (!ours) return tl::unexpected(ours.error());
  if (is_blank(dir)) ::unlink((dir / kFileName).c_str());
  if (Result<> returned = return_stray_archive(dir); !returned) return returned;
  if (!*ours) {
    if (Result<> cleared = set_aside(dir, *owner, logger); !cleared) return cleared;
    ::unlink((dir / kContestedName).c_str());
  } else if (!*owner && id_of(dir / kFileName)) {
    logger.say(
        "nothing here says whose log this is; it fits this job's hosts, so it is taken as "
        "this job's");
  }
  if (const Result<JobNote> note = read_job_note(dir); note && note->identity != job) {
    ::unlink((dir / kJobNoteName).c_str());
  }
  ::unlink((dir / kBriefNoteName).c_str());
  return bring_back(dir, job, logger);
}

Result<> make_way(const fs::path& dir, const JobIdentity& job) {
  return recorded_owner(dir).and_then([&](const std::optional<Owner>& owner) -> Result<> {
    if (!owner || owner->is(job) || !id_of(dir / kFileName)) {
      remove_end_note(dir);
      return {};
    }
    return shelve(dir, shelf_for(dir, owner));
  });
}

Result<> put_away(const fs::path& dir, const JobIdentity& job, Logger& logger) {
  const fs::path shelf = numbered(shelf_for(dir, Owner::of(job)));
  return shelve(dir, shelf).map([&] {
    logger.say("the log that was here is now in " + shelf.string());
  });
}

Result<bool> has_log_of(const fs::path& dir, const JobIdentity& job) {
  Result<bool> here = is_there(dir / kFileName).and_then([&](bool there) {
    return there && !is_blank(dir) && !has_only_enlisted(dir) ? is_of(dir, job) : false;
  });
  if (!here || *here) return here;
  return find_shelf(dir, job).map(
      [](const auto& shelf) { return shelf && !has_only_enlisted(*shelf); });
}

bool holds_an_end(const fs::path& dir) {
  if (read_end_note(dir)) return true;
  const auto log = StoredLog::open_read_only(dir);
  return log && shows_an_end(**log);
}

std::optional<std::vector<Host>> recall_hosts(const fs::path& dir, const JobIdentity& job) {
  if (!is_of(dir, job).value_or(false)) return std::nullopt;
  const auto log = StoredLog::open_read_only(dir);
  return log ? first_roster(**log) : std::nullopt;
}

}  // namespace pset
