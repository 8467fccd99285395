// pset save-log
//
// Several nodes save into one shared folder at the same time, and each may be killed at any moment.
// So each has a subfolder of its own, and one link picks the longest history among them.
#include <unistd.h>

#include <algorithm>
#include <fstream>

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

// The archive only grows, so one that is copied after the log has all that the log refers to.
void copy_log(const fs::path& dir, const fs::path& copy) {
  if (have_same_bytes(dir / kFileName, copy / kFileName)) return;
  fs::create_directory(copy, dir);
  const auto stage = [&](const char* name) {
    fs::path staged = copy / fmt::format("{}.new", name);
    fs::copy_file(dir / name, staged, fs::copy_options::overwrite_existing);
    // A script can tell from this how long ago the job ended.
    fs::last_write_time(staged, fs::last_write_time(dir / name));
    return staged;
  };
  const fs::path log = stage(kFileName);
  if (fs::exists(dir / kArchiveName)) fs::rename(stage(kArchiveName), copy / kArchiveName);
  fs::rename(log, copy / kFileName);
}

// Ties go by name, so that all nodes choose alike.
fs::path longest_history(const fs::path& folder) {
  std::pair<Index, fs::path> best;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const fs::path name = entry.path().filename();
    std::error_code missing;
    if (!name.string().starts_with(kCopyPrefix) || !fs::exists(entry.path() / kFileName, missing))
      continue;
    const auto log = StoredLog::open_read_only(entry.path());
    best = std::max(best, {log ? (*log)->state().commit : Index(), name});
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
void choose(const fs::path& folder, const fs::path& own) {
  while (true) {
    const fs::path best = longest_history(folder);
    if (fs::read_symlink(folder / kChoice) == best) return;
    const fs::path next = folder / own / "choice";
    fs::remove(next);
    fs::create_symlink(best, next);
    fs::rename(next, folder / kChoice);
  }
}

int save_log(const Context& context, const SaveOptions& options) {
  const fs::path folder = options.folder;
  if (!fs::exists(context.dir / kFileName))
    throw Failure(PSET_NOT_FOUND, "{} has no log", context.dir.string());
  if (fs::exists(fs::symlink_status(folder / kFileName)) && !fs::is_symlink(folder / kFileName))
    throw Failure(PSET_BAD_ARGUMENT, "{} has a log of its own", folder.string());
  fs::create_directory(folder, context.dir);
  const std::string own = fmt::format("{}{}", kCopyPrefix, options.name);
  copy_log(context.dir, folder / own);
  link_unless_chosen(folder, own);  // first, since there may be no time left to read long logs
  if (!options.quick) choose(folder, own);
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
