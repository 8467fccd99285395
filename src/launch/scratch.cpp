#include "launch/scratch.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <thread>

#include "launch/proc_files.hpp"

namespace pset::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSharedMemory = "/dev/shm";
constexpr std::string_view kOurPrefix = "pset-launch-";
// Of the libraries that can't be told to use our folder.
constexpr std::array kMpiPrefixes{"mpich_",   "open_mpi.", "ucx_shm_",
                                  "psm2_shm", "psm3_shm",  "fi_shm"};
// Between making its folder and locking it, a launcher is safe by this alone.
constexpr time_t kYouthSeconds = 60;

// A write lease is granted only while nobody else has the file open or mapped.
bool is_unused(const Descriptor& file) {
  fcntl(file.get(), F_SETSIG, SIGURG);  // if the lease is broken; the default, SIGIO, would kill us
  return fcntl(file.get(), F_SETLEASE, F_WRLCK) == 0;
}

void remove_if_abandoned(const fs::path& path) {
  const std::string name = path.filename();
  const bool ours = name.starts_with(kOurPrefix);
  const auto is_prefix = [&](const char* prefix) { return name.starts_with(prefix); };
  if (!ours && std::ranges::none_of(kMpiPrefixes, is_prefix)) return;
  const Descriptor file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || status.st_uid != geteuid()) return;
  const bool abandoned = ours ? status.st_mtime + kYouthSeconds < time(nullptr) &&
                                    flock(file.get(), LOCK_EX | LOCK_NB) == 0
                              : is_unused(file);
  std::error_code ignored;
  if (abandoned) fs::remove_all(path, ignored);
}

// False if none was left.
bool kill_sessions(std::span<const pid_t> sessions) {
  if (std::ranges::count(sessions, 0) == std::ssize(sessions)) return false;
  bool any = false;
  for (const pid_t pid : all_processes()) {
    const ProcessState state = state_of(pid);
    if (state.session == 0 || std::ranges::count(sessions, state.session) == 0) continue;
    any = (kill(pid, SIGKILL) == 0 && !state.dead) || any;
  }
  return any;
}

}  // namespace

Result<std::unique_ptr<Scratch>> Scratch::open(const fs::path& dir, size_t slots) {
  std::unique_ptr<Scratch> scratch(new Scratch);
  void* shared = mmap(nullptr, slots * sizeof(pid_t), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared == MAP_FAILED) return fail_errno("map memory");
  scratch->sessions_ = {static_cast<pid_t*>(shared), slots};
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
  scratch->janitor_ = fork();
  if (scratch->janitor_ == 0) scratch->be_janitor(lifeline);
  if (scratch->janitor_ < 0) return fail_errno("start a process");
  scratch->lock_ = Descriptor(::open(root.c_str(), O_RDONLY | O_CLOEXEC));
  flock(scratch->lock_.get(), LOCK_EX);
  return scratch;
}

Scratch::~Scratch() {
  lifeline_ = {};
  if (janitor_ > 0) {
    kill(janitor_, SIGCONT);
    waitpid(janitor_, nullptr, 0);
  }
  remove_all();
  munmap(sessions_.data(), sessions_.size_bytes());
}

fs::path Scratch::make_folder() {
  fs::path folder = root_ / std::to_string(++folders_);
  fs::create_directories(folder);
  return folder;
}

void Scratch::remove(const fs::path& folder) {
  std::error_code ignored;
  fs::remove_all(folder, ignored);
  for (const fs::path& path : fs::directory_iterator(kSharedMemory, ignored)) {
    remove_if_abandoned(path);
  }
}

void Scratch::remove_all() const {
  remove(root_);
  unlink(link_.c_str());
}

void Scratch::be_janitor(const Descriptor& lifeline) const {
  constexpr int kMaxRounds = 200;
  setsid();
  prctl(PR_SET_NAME, "pset-janitor");
  dup2(lifeline.get(), STDIN_FILENO);
  for (const int descriptor : open_descriptors()) close(descriptor);  // close_range is too new
  char nothing = 0;
  while (read(STDIN_FILENO, &nothing, 1) != 0) continue;
  for (int round = 0; round < kMaxRounds && kill_sessions(sessions_); ++round) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  remove_all();
  _exit(0);
}

}  // namespace pset::launch
