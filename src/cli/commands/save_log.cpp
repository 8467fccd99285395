// pset save-log
//
// Several nodes save into one shared folder at the same time, and each may be killed at any moment.
// So each has a subfolder of its own, and one link picks the longest history among them.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/output_folder.hpp"
#include "cli/commands.hpp"
#include "storage/stored_log.hpp"

namespace pset::cli {
namespace {

namespace fs = std::filesystem;
using log_format::kArchiveName;
using log_format::kFileName;

constexpr std::string_view kCopyPrefix = "saved.";
constexpr const char* kChoice = "saved";

struct SaveOptions {
  std::string folder;
  std::string name;
  bool quick = false;
};

bool have_same_bytes(const fs::path& one, const fs::path& other) {
  std::ifstream first(one, std::ios::binary);
  std::ifstream second(other, std::ios::binary);
  using Bytes = std::istreambuf_iterator<char>;
  return first && second && std::equal(Bytes(first), Bytes(), Bytes(second), Bytes());
}

// What a log says of itself. One that is empty or can't be read has no job.
struct Summary {
  std::optional<JobId> job;
  Recovered state;

  [[nodiscard]] bool is_of_another_job_than(const Summary& other) const {
    return job && other.job && job != other.job;
  }
  // A node whose disk was emptied may have less than it has saved before. Only a forced recovery
  // makes a job's history shorter, and that takes a higher term.
  [[nodiscard]] bool is_behind(const Summary& other) const {
    return state.commit < other.state.commit && !(state.readable && state.term > other.state.term);
  }
};

Summary summary_of(const fs::path& dir) {
  const auto log = StoredLog::open_read_only(dir);
  if (!log) return {};
  const Result<IndexedEntry> first = (*log)->recall(Index());
  const std::optional<Genesis> genesis = first ? first->entry->genesis : std::nullopt;
  return {genesis ? std::optional(genesis->job) : std::nullopt, (*log)->state()};
}

// A synced copy under a name of its own. It keeps the time, from which a script can tell how long
// ago the job ended.
Result<fs::path> stage(const fs::path& from, const fs::path& copy) {
  fs::path draft = copy / from.filename().concat(".new");
  ::unlink(draft.c_str());
  const Descriptor source(::open(from.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat facts {};
  if (!source || ::fstat(source.get(), &facts) != 0) return fail_errno("read " + from.string());
  Descriptor file(::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file) return fail_errno("write " + draft.string());
  std::string piece(size_t{1} << 20, '\0');
  for (ssize_t count = 0; (count = ::read(source.get(), piece.data(), piece.size())) != 0;) {
    const Result<> written = count < 0
                                 ? fail_errno("read " + from.string())
                                 : write_all(file, std::string_view(piece).substr(0, count), draft);
    if (!written) return tl::unexpected(written.error());
  }
  const std::array<timespec, 2> times{{{.tv_nsec = UTIME_OMIT}, facts.st_mtim}};
  if (::futimens(file.get(), times.data()) != 0) return fail_errno("write " + draft.string());
  return sync_and_close(std::move(file), draft).map([&] { return draft; });
}

Result<> publish(const fs::path& draft) {
  if (::rename(draft.c_str(), fs::path(draft).replace_extension().c_str()) != 0)
    return fail_errno("rename " + draft.string());
  return sync_folder(draft.parent_path());
}

// The archive only grows, so one that is copied after the log has all that the log refers to.
Result<> copy_log(const fs::path& dir, const fs::path& copy) {
  return stage(dir / kFileName, copy).and_then([&](const fs::path& log) {
    const bool has_archive = fs::exists(dir / kArchiveName);
    return (has_archive ? stage(dir / kArchiveName, copy).and_then(publish) : Result<>())
        .and_then([&] { return publish(log); });
  });
}

// Ties go by name, so that all nodes choose alike.
fs::path longest_history(const fs::path& folder, const Summary& own) {
  std::pair<Index, fs::path> best;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const fs::path name = entry.path().filename();
    std::error_code missing;
    if (!name.string().starts_with(kCopyPrefix) || !fs::exists(entry.path() / kFileName, missing))
      continue;
    const Summary one = summary_of(entry.path());
    if (!one.is_of_another_job_than(own)) best = std::max(best, {one.state.commit, name});
  }
  return best.second;
}

void link_unless_taken(const fs::path& target, const fs::path& link) {
  if (::symlink(target.c_str(), link.c_str()) != 0 && errno != EEXIST)
    throw system_failure("make " + link.string());
}

// A log and its archive go together, so one link picks both.
void link_unless_chosen(const fs::path& folder, const fs::path& own) {
  for (const char* name : {kFileName, kArchiveName})
    link_unless_taken(fs::path(kChoice) / name, folder / name);
  link_unless_taken(own, folder / kChoice);
}

// Another node may move the link meanwhile, so whoever has moved it looks again.
void choose(const fs::path& folder, const fs::path& copy, const Summary& own) {
  while (true) {
    const fs::path best = longest_history(folder, own);
    if (fs::read_symlink(folder / kChoice) == best) return;
    const fs::path next = copy / "choice";
    fs::remove(next);
    fs::create_symlink(best, next);
    fs::rename(next, folder / kChoice);
  }
}

void refuse_another_job(const Summary& saved, const Summary& own, const std::string& folder) {
  if (!saved.is_of_another_job_than(own)) return;
  throw Failure(PSET_BAD_ARGUMENT, "{} has another job's log; name a new folder", folder);
}

int save_log(const Context& context, const SaveOptions& options) {
  const fs::path folder = options.folder;
  if (!fs::exists(context.dir / kFileName))
    throw Failure(PSET_NOT_FOUND, "{} has no log", context.dir.string());
  if (fs::exists(fs::symlink_status(folder / kFileName)) && !fs::is_symlink(folder / kFileName))
    throw Failure(PSET_BAD_ARGUMENT, "{} has a log of its own", folder.string());
  const OutputFolder all = must(OutputFolder::make(folder));
  const auto in_all = [&](const Error& error) { return all.explain(error); };
  const Summary log = summary_of(context.dir);
  refuse_another_job(summary_of(all.path()), log, folder);
  const std::string own = fmt::format("{}{}", kCopyPrefix, options.name);
  const OutputFolder copy =
      must(make_synced_folder(all.path() / own, S_IRWXU).map_error(in_all).and_then([&] {
        return OutputFolder::open(folder / own);
      }));
  const Summary earlier = summary_of(copy.path());
  refuse_another_job(earlier, log, folder);
  if (!log.is_behind(earlier) && !have_same_bytes(context.dir / kFileName, copy.path() / kFileName))
    must(copy_log(context.dir, copy.path()).map_error([&](const Error& error) {
      return copy.explain(error);
    }));
  link_unless_chosen(all.path(), own);  // first, since there may be no time left to read long logs
  if (!options.quick) {
    refuse_another_job(summary_of(all.path()), log, folder);  // it may have saved at the same time
    choose(all.path(), copy.path(), log);
  }
  must(sync_folder(all.path()).map_error(in_all));
  context.out.say({{"copy", folder / own}}, "the log is saved in " + (folder / own).string());
  return kExitOk;
}

std::string refuse_paths(const std::string& name) {
  return name.empty() || name.find('/') != std::string::npos ? "it takes a name without a /" : "";
}

}  // namespace

void add_save_log(Commands& commands) {
  auto [app, options] =
      commands.add("save-log", "Copy this node's log to a folder that outlasts it", save_log);
  app.add_option("folder", options.folder, "Where one job's nodes save their logs")
      ->required()
      ->check(refuse_empty);
  app.add_flag("--quick", options.quick, "Don't read the other nodes' copies to find the longest");
  app.add_option("--as", options.name, "This node's name among them")
      ->type_name("NAME")
      ->required()
      ->check(refuse_paths);
}

}  // namespace pset::cli
