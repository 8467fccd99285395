#include "launch/environment/shm_folder.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <csignal>
#include <regex>

#include "launch/environment/mpi_settings.hpp"
#include "os/background_call.hpp"
#include "os/framed_socket.hpp"
#include "os/random_name.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSharedMemory = "/dev/shm";
constexpr std::string_view kOurPrefix = "pset-launch-";
// It is put in such a folder once that is locked.
constexpr const char* kMark = "made-by-pset-launch";
constexpr uint64_t kLeastRoomBytes = 256 << 10;
// What a world frees at its end may be taken again at once.
constexpr Duration kSteadyRoomTime = std::chrono::seconds(1);
constexpr std::chrono::seconds kTimeToUnlink{2};

// What the libraries that can't be told to use our folder call their files.
bool is_mpi_name(const std::string& name) {
  static const std::regex kNames(
      R"(mpich_shar_tmp[[:alnum:]]{6}|mpich_(shm|vci)(_[[:xdigit:]]+)+|open_mpi\.\d{4}|)"
      R"(ucx_shm_posix_[[:xdigit:]]+|psm[23]_shm(_[a-z_]+)?(\.[[:xdigit:]]+)+|fi_shm_[\d:_]+)");
  return std::regex_match(name, kNames);
}

// A write lease is granted only while nobody else has the file open or mapped.
bool is_unused(const Descriptor& file) {
  fcntl(file.get(), F_SETSIG, SIGURG);  // if the lease is broken; the default, SIGIO, would kill us
  return fcntl(file.get(), F_SETLEASE, F_WRLCK) == 0;
}

void remove_if_abandoned(const fs::path& path, const timespec& since) {
  const std::string name = path.filename();
  const bool ours = name.starts_with(kOurPrefix);
  if (!ours && !is_mpi_name(name)) return;
  const Descriptor file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || status.st_uid != geteuid()) return;
  const bool is_new = std::tie(status.st_mtim.tv_sec, status.st_mtim.tv_nsec) >=
                      std::tie(since.tv_sec, since.tv_nsec);
  const bool abandoned =
      ours ? faccessat(file.get(), kMark, F_OK, 0) == 0 && flock(file.get(), LOCK_EX | LOCK_NB) == 0
           : is_new && is_unused(file);
  std::error_code ignored;
  if (abandoned) fs::remove_all(path, ignored);
}

void remove_with_litter(const fs::path& folder, const timespec& since, bool of_launchers_too) {
  std::error_code ignored;
  struct stat status {};
  if (lstat(folder.c_str(), &status) == 0 && status.st_uid == geteuid())
    fs::remove_all(folder, ignored);
  for (const fs::path& path : fs::directory_iterator(kSharedMemory, ignored)) {
    if (of_launchers_too || !path.filename().native().starts_with(kOurPrefix))
      remove_if_abandoned(path, since);
  }
}

}  // namespace

Result<std::unique_ptr<Scratch>> Scratch::open(const fs::path& dir) {
  std::unique_ptr<Scratch> scratch(new Scratch);
  clock_gettime(CLOCK_REALTIME_COARSE, &scratch->made_);  // as files' times are
  scratch->link_ = dir / ("launch-" + random_name());
  return scratch->make_root().map([&] { return std::move(scratch); });
}

Result<> Scratch::make_root() {
  std::string root = fmt::format("{}/{}XXXXXX", kSharedMemory, kOurPrefix);
  if (mkdtemp(root.data()) == nullptr) return fail_errno("make a folder in /dev/shm");
  root_ = root;
  worlds_ = root_ / random_name();
  files_.clear();
  unwritten_.clear();
  unlink(link_.c_str());
  if (symlink(root.c_str(), link_.c_str()) != 0) {
    return fail_errno("write in " + link_.parent_path().string());
  }
  return lock_root().and_then([&] { return put(root_ / kMark, ""); });
}

Result<> Scratch::lock_root() {
  Descriptor root(::open(root_.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
  // Ranks hold paths with the descriptor's number.
  if (!root || flock(root.get(), LOCK_EX) != 0 ||
      (lock_ && dup3(root.get(), lock_.get(), O_CLOEXEC) < 0)) {
    return fail_errno("lock " + root_.string());
  }
  if (!lock_) lock_ = std::move(root);
  return {};
}

fs::path Scratch::through_lock(const fs::path& path) const {
  return path_of(lock_) / path.lexically_relative(root_);
}

// Its name alone would not tell: once the folder is gone, anybody can make another there.
bool Scratch::has_root() const {
  struct stat status {};
  return fstat(lock_.get(), &status) == 0 && status.st_nlink > 0;
}

Scratch::~Scratch() { remove_remains(remains()); }

fs::path Scratch::make_folder() {
  fs::path folder = worlds_ / std::to_string(++folders_);
  std::error_code ignored;  // restore() tells if the root is gone
  fs::create_directories(through_lock(folder), ignored);
  return folder;
}

fs::path Scratch::make_lasting_folder() {
  const std::string name = "kept-" + random_name();
  mkdirat(lock_.get(), name.c_str(), 0700);
  return through_lock(root_ / name);
}

Result<> Scratch::put(const fs::path& file, std::string bytes) {
  return write(file, files_[file] = std::move(bytes));
}

// Renamed into place, so that a rank never reads half of it. A folder that is being removed
// meanwhile is no error: the next restore() finds the file missing.
Result<> Scratch::write(const fs::path& name, std::string_view bytes) {
  const fs::path path = through_lock(name);
  const std::string draft = path.string() + ".new";
  unwritten_.erase(name);
  const Descriptor file(::open(draft.c_str(), O_CREAT | O_TRUNC | O_WRONLY | O_CLOEXEC, 0600));
  if (file && write_all(file.get(), bytes) && rename(draft.c_str(), path.c_str()) == 0) return {};
  if (errno != ENOSPC) return errno == ENOENT ? Result<>() : fail_errno("write " + name.string());
  unwritten_.insert(name);
  return {};
}

Result<Scratch::Damage> Scratch::restore() {
  if (!has_root()) {
    if (mkdir(root_.c_str(), 0700) != 0) return make_root().map([] { return Damage::kMoved; });
    if (Result<> locked = lock_root(); !locked) return tl::unexpected(locked.error());
  }
  if (std::error_code unknown; fs::space(root_, unknown).available < kLeastRoomBytes) {
    full_at_ = current_time();
  } else if (full_at_ && current_time() >= *full_at_ + kSteadyRoomTime) {
    full_at_.reset();
  }
  Damage damage = Damage::kNone;
  for (const auto& [file, bytes] : files_) {
    if (access(file.c_str(), F_OK) == 0) continue;
    if (!unwritten_.contains(file)) damage = Damage::kMended;
    std::error_code error;
    fs::create_directories(through_lock(file).parent_path(), error);
    if (error && error != std::errc::no_such_file_or_directory) {
      return fail(PSET_SYSTEM_ERROR, "cannot make {}: {}", file.parent_path().string(),
                  error.message());
    }
    if (Result<> done = write(file, bytes); !done) return tl::unexpected(done.error());
  }
  return damage;
}

void Scratch::remove(const fs::path& folder) {
  std::erase_if(files_, [&](const auto& file) { return file.first.parent_path() == folder; });
  std::erase_if(unwritten_, [&](const fs::path& file) { return !files_.contains(file); });
  // Pretend nodes share /dev/shm, and each would look at all others' folders after every world.
  remove_with_litter(folder, made_, !std::exchange(has_swept_, true));
}

std::vector<std::string> Scratch::remains() const {
  return {root_, link_, std::to_string(made_.tv_sec), std::to_string(made_.tv_nsec)};
}

void Scratch::remove_remains(const std::vector<std::string>& words) {
  remove_with_litter(words.at(0), {std::stol(words.at(2)), std::stol(words.at(3))}, true);
  // The link's disk may hang, and the job waits for the launcher's last report.
  Errand<int> removal;
  if (removal.try_start([link = words[1]] { return unlink(link.c_str()); }))
    std::ignore = removal.take(kTimeToUnlink);
}

}  // namespace pset::launch
