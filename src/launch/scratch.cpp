#include "launch/scratch.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <regex>

#include "launch/proc_files.hpp"

namespace pset::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSharedMemory = "/dev/shm";
constexpr std::string_view kOurPrefix = "pset-launch-";
// It is put in such a folder once that is locked.
constexpr const char* kMark = "made-by-pset-launch";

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

}  // namespace

Result<std::unique_ptr<Scratch>> Scratch::open(const fs::path& dir) {
  std::unique_ptr<Scratch> scratch(new Scratch);
  clock_gettime(CLOCK_REALTIME_COARSE, &scratch->made_);  // as files' times are
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("make a pipe");
  const Descriptor lifeline(ends[0]);
  scratch->lifeline_ = Descriptor(ends[1]);

  std::string root = fmt::format("{}/{}XXXXXX", kSharedMemory, kOurPrefix);
  if (mkdtemp(root.data()) == nullptr) return fail_errno("make a folder in /dev/shm");
  scratch->root_ = root;
  scratch->link_ = dir / ("launch-" + root.substr(root.rfind('-') + 1));
  if (symlink(root.c_str(), scratch->link_.c_str()) != 0) {
    return fail_errno("write in " + dir.string());
  }
  const pid_t janitor = fork();
  if (janitor == 0) scratch->be_janitor(lifeline);
  if (janitor < 0) return fail_errno("start a process");
  scratch->janitor_ = janitor;
  scratch->lock_ = Descriptor(::open(root.c_str(), O_RDONLY | O_CLOEXEC));
  flock(scratch->lock_.get(), LOCK_EX);
  const Descriptor mark(openat(scratch->lock_.get(), kMark, O_CREAT | O_WRONLY | O_CLOEXEC, 0600));
  if (!mark) return fail_errno("write in " + root);
  return scratch;
}

// The janitor's id is still its own if it is our child, since only this thread reaps.
Scratch::~Scratch() {
  remove_all();
  if (janitor_ > 0 && waitpid(janitor_, nullptr, WNOHANG) == 0) {
    kill(janitor_, SIGKILL);
    waitpid(janitor_, nullptr, 0);
  }
}

fs::path Scratch::make_folder() {
  fs::path folder = root_ / std::to_string(++folders_);
  fs::create_directories(folder);
  return folder;
}

void Scratch::remove(const fs::path& folder) const {
  std::error_code ignored;
  fs::remove_all(folder, ignored);
  for (const fs::path& path : fs::directory_iterator(kSharedMemory, ignored)) {
    remove_if_abandoned(path, made_);
  }
}

void Scratch::remove_all() const {
  remove(root_);
  unlink(link_.c_str());
}

void Scratch::be_janitor(const Descriptor& lifeline) const {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, nullptr);
  setsid();
  prctl(PR_SET_NAME, "pset-janitor");
  dup2(lifeline.get(), STDIN_FILENO);
  for (const int descriptor : open_descriptors()) close(descriptor);  // close_range is too new
  char nothing = 0;
  while (read(STDIN_FILENO, &nothing, 1) != 0) continue;
  remove_all();
  _exit(0);
}

}  // namespace pset::launch
