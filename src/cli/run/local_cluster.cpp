#include "cli/run/local_cluster.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <thread>

#include "base/address.hpp"
#include "base/own_folder.hpp"
#include "cli/daemons.hpp"
#include "cli/output.hpp"
#include "cli/run/job_files.hpp"
#include "local/end_note.hpp"
#include "local/job_note.hpp"
#include "local/unix_socket.hpp"
#include "node/parting.hpp"
#include "storage/data_directory.hpp"
#include "storage/stored_log.hpp"

namespace pset::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPrevious = "previous";
// It exists from a start until that is confirmed, with these in it:
constexpr const char* kStarting = "cluster.starting";
constexpr const char* kOlder = "older";      // what was kPrevious
constexpr const char* kFailed = "failed";    // what an earlier start has left
constexpr const char* kMoving = "moving";    // says that kPrevious has a part of the last job
constexpr const char* kCleared = "cleared";  // says that the nodes' folders are this start's

// Says how far a step has come, if it takes long.
class Countdown {
 public:
  Countdown(size_t total, const char* state) : total_(total), state_(state) {}

  void reached(size_t count) {
    if (current_time() < next_) return;
    progress(fmt::format("{} of {} daemons {}", count, total_, state_));
    next_ = current_time() + kProgressInterval;
  }

 private:
  size_t total_;
  const char* state_;
  Time next_ = current_time() + kProgressInterval;
};

bool is_free(Address address) {
  const sockaddr_in name{.sin_family = AF_INET,
                         .sin_port = htons(port_of(address)),
                         .sin_addr = {htonl(ip_of(address))}};
  const Descriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return bind(probe.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
}

// A block of 127.128.0.0/9 and a port below the ephemeral range, both at random, so that even
// clusters that start at the same moment don't collide.
std::vector<Address> free_addresses(uint32_t count) {
  constexpr uint32_t kFirstBlock = 0x7f800000;
  std::random_device random;
  for (int attempt = 0; attempt < 20; ++attempt) {
    const uint32_t block = kFirstBlock + (random() % 2048 << 12);
    const auto port = static_cast<uint16_t>(10000 + random() % 20000);
    std::vector<Address> addresses;
    for (uint32_t node = 0; node < count; ++node) {
      addresses.push_back(make_address(block + 1 + node, port));
    }
    if (std::ranges::all_of(addresses, is_free)) return addresses;
  }
  throw system_failure("find free loopback addresses");
}

void write_hosts(const fs::path& path, const std::vector<Address>& addresses, uint32_t per_rack) {
  std::ofstream file(path);
  for (size_t node = 0; node < addresses.size(); ++node) {
    file << to_string(addresses[node]);
    if (per_rack != 0) file << " rack" << node / per_rack;
    file << '\n';
  }
  if (!file.flush()) throw system_failure("write " + path.string());
}

Failure in_the_way(const fs::path& path) {
  return Failure(PSET_BAD_ARGUMENT, "{} is in the way of a local cluster; choose another --dir",
                 path.string());
}

// So that we never move or overwrite what is not ours.
void require_no_foreign_files(const fs::path& state) {
  std::vector<fs::path> foreign = job_files(state);
  for (const char* name : {kPrevious, kStarting, admin::kSocketName}) {
    if (fs::exists(state / name)) foreign.push_back(state / name);
  }
  if (read_log_header(state)) foreign.push_back(state / log_format::kFileName);
  if (!foreign.empty()) throw in_the_way(foreign[0]);
}

void require_room_for_nodes(const fs::path& state, uint32_t nodes) {
  for (uint32_t node = 0; node < nodes; ++node) {
    const fs::path dir = node_directory(state, node);
    if (fs::exists(dir) && !is_node_directory(dir)) throw in_the_way(dir);
  }
}

std::string last_line(const fs::path& path) {
  std::ifstream file(path);
  std::string last;
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

// A pid file may be stale, and its number another program's by now.
bool is_daemon_of(pid_t pid, const fs::path& dir) {
  std::ifstream command_line(fmt::format("/proc/{}/cmdline", pid));
  std::string before;
  std::error_code missing;
  for (std::string word; std::getline(command_line, word, '\0'); before = word) {
    if (before == "--dir" && fs::equivalent(word, dir, missing)) return true;
  }
  return false;
}

Descriptor open_folder(const fs::path& state) {
  return Descriptor(::open(state.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

// Others can look for this kind of lock without taking it, and it goes with its holder.
Descriptor lay_claim(const fs::path& state) {
  Descriptor folder = open_folder(state);
  struct flock claim {
    .l_type = F_RDLCK
  };
  if (fcntl(folder.get(), F_OFD_SETLK, &claim) != 0) throw system_failure("lock " + state.string());
  return folder;
}

// False if it is still running. After its end, daemons stay a while for nodes that have not heard.
bool await_last_job(const fs::path& state) {
  if (!is_running(state)) return true;
  const auto has_ended = [](const fs::path& dir) { return read_end_note(dir).has_value(); };
  if (std::ranges::none_of(daemon_directories(state), has_ended)) return false;
  progress("waiting for the last job's daemons to leave");
  return await_exits(state, Parting::kLongest + kHandoverTime);
}

}  // namespace

void ClusterPlan::add_flags(CLI::App& app) {
  app.add_option("-n,--nodes", nodes, "How many daemons to start")
      ->check(CLI::Range(1U, kMaxLocalNodes))
      ->capture_default_str();
  app.add_option("--nodes-per-rack", nodes_per_rack, "Group the nodes into racks of this size");
  job.add_flags(app);
}

LocalCluster::LocalCluster(fs::path state) : state_(std::move(state)) {
  must(check_folders_above(state_));
  must(check_groups_above(node_directory(state_, 0)));
  const mode_t mask = umask(077);
  fs::create_directories(state_);
  umask(mask);
  const Descriptor folder = must(open_own_folder(state_));
  if (!is_local_cluster(state_)) require_no_foreign_files(state_);
  lock_ = open_in(folder, kClusterLockName, O_RDWR | O_CREAT);
  if (!lock_) throw system_failure("write in " + state_.string());
  const bool locked = flock(lock_.get(), LOCK_EX | LOCK_NB) == 0;
  if (locked) claim_ = lay_claim(state_);
  if (!locked || !await_last_job(state_)) {
    throw Failure(PSET_BAD_ARGUMENT,
                  "a cluster is already running in {}; end it with pset down, or choose another "
                  "--dir",
                  state_.string());
  }
  require_only_a_job_in(previous_directory(state_));
  for (const char* shelf : {kOlder, kFailed}) require_only_a_job_in(state_ / kStarting / shelf);
}

JobId LocalCluster::start(const ClusterPlan& plan, const admin::Init& init, Children& children,
                          bool outlive_us) {
  const fs::path psetd = program_beside_us("psetd");
  const std::vector<Address> addresses = free_addresses(plan.nodes);
  require_room_for_nodes(state_, plan.nodes);
  set_last_job_aside();
  claim_ = {};
  write_hosts(state_ / "hosts", addresses, plan.nodes_per_rack);
  Countdown countdown(plan.nodes, "have been started");
  for (uint32_t node = 0; node < plan.nodes; ++node) {
    countdown.reached(node);
    const fs::path dir = node_directory(state_, node);
    fs::create_directory(dir);
    fs::permissions(dir, fs::perms::owner_all);
    // The addresses and the key are this job's alone, so it needs no name.
    const Launch launch{
        .arguments = {psetd, "--dir", dir, "--listen", to_string(addresses[node]), "--hosts-file",
                      state_ / "hosts", "--key", state_ / "key", "--allow-unnamed"},
        .output = dir / kMessagesName,
        .outlives_us = outlive_us};
    daemons_.push_back(children.start(launch, dir / "pid"));
    children.pause(Duration::zero());
  }
  await_daemons(children, init.patience, false);
  // If this command is killed from here on, a job that outlives it may yet be used.
  if (outlive_us) fs::remove(state_ / kStarting / kCleared);
  try {
    const JobId job = must(begin_job(node_directory(state_, 0), init)).job;
    claim_run(job);
    await_daemons(children, init.patience, true);
    return job;
  } catch (...) {
    const std::ofstream cleared(state_ / kStarting / kCleared);
    throw;
  }
}

std::optional<uint32_t> LocalCluster::node_of(pid_t pid) const {
  const auto found = std::ranges::find(daemons_, pid);
  if (found == daemons_.end()) return std::nullopt;
  return found - daemons_.begin();
}

void LocalCluster::set_last_job_aside() const {
  fs::remove(state_ / kContestedName);
  const fs::path starting = state_ / kStarting;
  fs::create_directory(starting, state_);
  const auto mark = [&](const char* name) {
    if (!std::ofstream(starting / name)) throw system_failure("write in " + starting.string());
  };
  if (const std::vector<fs::path> files = job_files(state_); !files.empty()) {
    const bool failed = fs::exists(starting / kCleared);
    const fs::path shelf = failed ? starting / kFailed : previous_directory(state_);
    if (failed) {
      remove_job_in(shelf);
    } else if (!fs::exists(starting / kMoving)) {
      if (fs::exists(shelf)) {
        remove_job_in(starting / kOlder);
        fs::rename(shelf, starting / kOlder);
      }
      mark(kMoving);
    }
    fs::create_directory(shelf, state_);
    for (const fs::path& file : files) fs::rename(file, shelf / file.filename());
  }
  mark(kCleared);
  fs::remove(starting / kMoving);
}

void LocalCluster::confirm() const {
  const fs::path starting = state_ / kStarting;
  fs::remove(starting / kCleared);
  for (const char* shelf : {kOlder, kFailed}) remove_job_in(starting / shelf);
  ::rmdir(starting.c_str());
}

void LocalCluster::await_daemons(Children& children, Duration patience, bool with_job) const {
  const Time deadline = current_time() + patience;
  Countdown countdown(daemons_.size(), with_job ? "have the job" : "are up");
  for (uint32_t ready = 0; ready < daemons_.size();) {
    countdown.reached(ready);
    const auto status = admin::call(node_directory(state_, ready), admin::GetStatus{});
    if (status && (!with_job || (status->in_touch && status->job != JobId()))) {
      ++ready;
      continue;
    }
    for (const Exit& exit : children.reap()) {
      const uint32_t node = node_of(exit.pid).value_or(0);
      throw Failure(PSET_SYSTEM_ERROR, "node {}'s daemon {}: {}", node, exit.describe(),
                    last_line(node_directory(state_, node) / kMessagesName));
    }
    if (current_time() > deadline) {
      throw Failure(PSET_TIMED_OUT, "node {}'s daemon is not ready; see {}/psetd.log", ready,
                    node_directory(state_, ready).string());
    }
    children.pause(kPollInterval);
  }
}

fs::path previous_directory(const fs::path& state) { return state / kPrevious; }

bool is_local_cluster(const fs::path& state) {
  return fs::exists(state / kClusterLockName) && !read_log_header(state);
}

fs::path state_directory(const fs::path& dir) {
  const fs::path parent = dir.parent_path();
  if (!is_local_cluster(parent)) return dir;
  const std::vector<fs::path> nodes = daemon_directories(parent);
  return std::ranges::find(nodes, dir) == nodes.end() ? dir : parent;
}

bool is_running(const fs::path& state) {
  return std::ranges::any_of(daemon_directories(state), has_daemon) ||
         !running_daemons(state).empty();
}

bool is_claimed(const fs::path& state) {
  struct flock probe {
    .l_type = F_WRLCK
  };
  return fcntl(open_folder(state).get(), F_OFD_GETLK, &probe) == 0 && probe.l_type != F_UNLCK;
}

bool await_exits(const fs::path& state, Duration limit) {
  const Time deadline = current_time() + limit;
  while (is_running(state)) {
    if (current_time() > deadline) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

// Only `pset up` and `pset run` write pid files. A socket names even a frozen daemon.
std::vector<pid_t> running_daemons(const fs::path& state) {
  std::vector<pid_t> running;
  for (const fs::path& dir : daemon_directories(state)) {
    pid_t pid = 0;
    if (!(std::ifstream(dir / "pid") >> pid && is_daemon_of(pid, dir))) {
      pid = connect_at(dir, admin::kSocketName)
                .and_then([](const Descriptor& socket) { return same_user_peer(socket.get()); })
                .value_or(0);
    }
    if (pid > 0) running.push_back(pid);
  }
  return running;
}

}  // namespace pset::cli
