#include "cluster.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "layout_file/layout_file.hpp"
#include "local/admin.hpp"
#include "support/results.hpp"
#include "support/scratch.hpp"

namespace api_test {
namespace {

using namespace std::chrono_literals;
namespace admin = pset::admin;

void await_status(const std::filesystem::path& directory,
                  const std::function<bool(const admin::Status&)>& wanted) {
  eventually(
      [&] { return admin::call(directory, admin::GetStatus{}).map(wanted).value_or(false); });
}

}  // namespace

void eventually(const std::function<bool()>& holds) {
  const auto limit = std::chrono::steady_clock::now() + 1min;
  while (!holds()) {
    if (std::chrono::steady_clock::now() > limit) throw std::runtime_error("it never came true");
    std::this_thread::sleep_for(5ms);
  }
}

Child::Child(const std::function<void()>& body) : pid_(::fork()) {
  if (pid_ < 0) throw std::runtime_error("cannot fork");
  if (pid_ > 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  try {
    body();
  } catch (const std::exception& error) {
    fmt::print(stderr, "child: {}\n", error.what());
    ::_exit(1);
  }
  ::_exit(0);
}

Child::~Child() {
  if (pid_ == 0) return;
  signal(SIGKILL);
  join();
}

void Child::signal(int number) const { ::kill(pid_, number); }

void Child::stop() const {
  signal(SIGSTOP);
  ::waitpid(pid_, nullptr, WUNTRACED);
}

int Child::join() {
  int status = 0;
  ::waitpid(std::exchange(pid_, 0), &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

Cluster::Cluster(size_t nodes) : scratch_(new pset::Scratch("/dev/shm")), daemons_(nodes) {
  for (size_t node = 0; node < nodes; ++node) start(node);
}

Cluster::~Cluster() {
  daemons_.clear();
  if (::testing::Test::HasFailure()) fmt::print(stderr, "{}", scratch_->read("daemons.log"));
}

// The test program's id keeps its addresses apart from those of others that run beside it.
std::string Cluster::address(size_t node) const {
  const pid_t pid = ::getpid();
  return fmt::format("127.{}.{}.{}:{}", 128 + (pid >> 8 & 63), pid & 255, node + 1,
                     7000 + (pid >> 14));
}

std::filesystem::path Cluster::directory(size_t node) const {
  return scratch_->path() / fmt::format("node{}", node);
}

void Cluster::start(size_t node) {
  std::string hosts = address(0);
  for (size_t other = 1; other < daemons_.size(); ++other) hosts += "," + address(other);
  const std::string listen = address(node);
  const std::string dir = directory(node);
  const std::string key = scratch_->path() / "key";
  const std::string log = scratch_->path() / "daemons.log";
  daemons_.at(node) = std::make_unique<Child>([&] {
    ::dup2(::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600), STDERR_FILENO);
    ::execl(PSETD, "psetd", "--dir", dir.c_str(), "--listen", listen.c_str(), "--hosts",
            hosts.c_str(), "--key", key.c_str(), "--allow-unnamed", nullptr);
  });
  await_status(dir, [](const admin::Status&) { return true; });
}

void Cluster::init(const std::string& layout, Timeouts timeouts) {
  const admin::Init init{{.node_timeout = timeouts.node, .process_timeout = timeouts.process},
                         pset::must(pset::parse_layout(layout, "layout"))};
  pset::must(admin::call(directory(0), init, 1min));
  for (size_t node = 0; node < daemons_.size(); ++node) await_standing(node);
}

void Cluster::hold(bool held) {
  eventually(
      [&] { return admin::call(directory(0), admin::Submit{pset::Hold{held}}).has_value(); });
}

void Cluster::await_standing(size_t node) const {
  await_status(directory(node), [](const admin::Status& status) {
    return status.good_standing && status.in_touch && status.applied != pset::Index();
  });
}

void Cluster::await_lost_touch(size_t node) const {
  await_status(directory(node), [](const admin::Status& status) { return !status.in_touch; });
}

void Cluster::await_epoch(size_t node, uint64_t epoch) const {
  await_status(directory(node),
               [&](const admin::Status& status) { return status.epoch.value >= epoch; });
}

size_t Cluster::coordinator() const {
  std::optional<pset::NodeId> found;
  await_status(directory(0), [&](const admin::Status& status) {
    return (found = status.coordinator).has_value();
  });
  return found.value_or(pset::NodeId()).value;
}

}  // namespace api_test
