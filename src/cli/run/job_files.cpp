#include "cli/run/job_files.hpp"

#include <unistd.h>

#include <algorithm>
#include <regex>

#include "cli/daemons.hpp"
#include "cli/failure.hpp"
#include "local/job_note.hpp"
#include "storage/data_directory.hpp"
#include "storage/stored_log.hpp"

namespace pset::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kFirstFormatWithPrefixedNames = 6;
constexpr std::string_view kDraftsName = "_pset.drafts";
constexpr std::string_view kUnprefixedLockName = "lock";

// No link is followed, since it may lead to the user's files.
bool is_folder(const fs::path& path) { return fs::is_directory(fs::symlink_status(path)); }

bool is_clusters_file(const fs::path& path) {
  static const std::regex kNames(R"(hosts|key|rank\d+\.pid)");
  return std::regex_match(path.filename().string(), kNames);
}

bool is_daemons_folder(const fs::path& path) {
  static const std::regex kNames(R"(node\d+)");
  return std::regex_match(path.filename().string(), kNames) && is_node_directory(path);
}

// Whether a release up to 0.4.0 has left the folder. An interrupted start has no log to tell that,
// but each daemon makes its lock first.
bool has_unprefixed_names(const fs::path& folder) {
  if (const auto log = read_log_header(folder)) return log->version < kFirstFormatWithPrefixedNames;
  std::error_code missing;
  return !id_of(folder / kLockName) && fs::file_size(folder / kUnprefixedLockName, missing) == 0;
}

// The names in docs/disk-format.md, and those that a local cluster and a launcher add.
bool is_daemons_file(const fs::path& path) {
  static const std::regex kNames(
      R"(_pset\..+|(log|archive)(\.damaged\.\d+)?|psetd\.log|)"
      R"((client|admin|fence|supervisor)\.sock|(launcher\.)?pid(\.new)?)");
  // Early releases named these links with six letters.
  static const std::regex kScratchLinks(R"(launch-([[:xdigit:]]{16}|[[:alnum:]]{6}))");
  static const std::regex kUnprefixed(R"((launcher\.)?lock|job(\.brief)?|ended|tethers|contested|)"
                                      R"(log\.owner|(log|archive|job|ended)\.new)");
  const std::string name = path.filename();
  if (std::regex_match(name, kScratchLinks)) return fs::is_symlink(path);
  if (!std::regex_match(name, kUnprefixed)) return std::regex_match(name, kNames);
  if (path.parent_path().filename() == kDraftsName) return true;
  return has_unprefixed_names(path.parent_path());
}

bool has_reserved_name(const fs::path& file) {
  const fs::path folder = file.parent_path();
  if (id_of(folder / kLockName) || read_log_header(folder) || folder.filename() == kDraftsName)
    return is_daemons_file(file);
  return (is_clusters_file(file) || file.filename() == kClusterLockName) &&
         daemon_directories(folder)[0] != folder;
}

struct Survey {
  std::vector<fs::path> files;
  std::vector<fs::path> folders;  // each after those that it holds
  std::vector<fs::path> foreign;

  explicit Survey(const fs::path& shelf) {
    if (!is_folder(shelf)) {
      if (fs::exists(fs::symlink_status(shelf))) foreign.push_back(shelf);
      return;
    }
    for (const fs::path& path : fs::directory_iterator(shelf)) {
      if (is_folder(path) && is_daemons_folder(path)) {
        add_folder(path, path);
      } else {
        (is_clusters_file(path) && !is_folder(path) ? files : foreign).push_back(path);
      }
    }
    folders.push_back(shelf);
  }

  // `folder` is a daemon's directory, `node`, or one of pset's below that.
  void add_folder(const fs::path& folder, const fs::path& node) {
    static const std::regex kFolders(
        R"(_pset\.drafts|earlier(/([[:xdigit:]]{16}|unknown)(\.\d+)?)?)");
    for (const fs::path& path : fs::directory_iterator(folder)) {
      if (!is_folder(path)) {
        (is_daemons_file(path) ? files : foreign).push_back(path);
      } else if (std::regex_match(path.lexically_relative(node).string(), kFolders)) {
        add_folder(path, node);
      } else {
        foreign.push_back(path);
      }
    }
    folders.push_back(folder);
  }
};

}  // namespace

std::vector<fs::path> job_files(const fs::path& state) {
  std::vector<fs::path> found;
  for (const fs::path& path : fs::directory_iterator(state)) {
    if (is_clusters_file(path) || is_daemons_folder(path)) found.push_back(path);
  }
  return found;
}

bool is_a_jobs_file(const fs::path& path, const fs::path& dir) {
  std::error_code ignored;  // whoever opens it reports a path that can't be followed
  const fs::path named = fs::absolute(path, ignored);
  // Some of a daemon's files are links themselves.
  if (has_reserved_name(named) || has_reserved_name(fs::weakly_canonical(named, ignored)))
    return true;
  const std::optional<FileId> file = id_of(path);
  return file && std::ranges::any_of(daemon_directories(dir), [&](const fs::path& node) {
           return file == id_of(node / log_format::kFileName) ||
                  file == id_of(node / log_format::kArchiveName) ||
                  file == id_of(read_job_note(node).value_or(JobNote()).key_file);
         });
}

void require_only_a_job_in(const fs::path& shelf) {
  const Survey survey(shelf);
  if (survey.foreign.empty()) return;
  throw Failure(PSET_BAD_ARGUMENT,
                "{} is not pset's, and lies in an old job's folder that must go; move it away",
                survey.foreign[0].string());
}

void remove_job_in(const fs::path& shelf) {
  Survey survey(shelf);
  // These go last, so that a daemon's folder is still known for one if we are killed.
  for (const std::string_view name : {kUnprefixedLockName, kMessagesName}) {
    std::stable_partition(survey.files.begin(), survey.files.end(),
                          [&](const fs::path& file) { return file.filename() != name; });
  }
  for (const fs::path& file : survey.files) fs::remove(file);
  for (const fs::path& folder : survey.folders) ::rmdir(folder.c_str());
}

}  // namespace pset::cli
