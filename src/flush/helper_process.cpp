#include "flush/helper_process.hpp"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

namespace pset::flush {
namespace {

Result<Findings> outcome_in(std::string_view output) {
  const Result<Report> report = decode<Report>(output.substr(output.empty() ? 0 : 1));
  if (output.empty() || !report) return fail(PSET_SYSTEM_ERROR, "pset-flush has died");
  if (report->status != PSET_OK) return fail(report->status, "{}", report->message);
  return report->findings;
}

}  // namespace

HelperProcess::HelperProcess(const std::filesystem::path& program, const Order& order) {
  if (const Result<> started = start(program, order); !started)
    outcome_ = tl::unexpected(started.error());
}

// The launcher reaps all of its children, so the id is ours only while the pipe is open.
HelperProcess::~HelperProcess() {
  serve();
  if (!outcome_) kill(pid_, SIGKILL);
}

Result<> HelperProcess::start(const std::filesystem::path& program, const Order& order) {
  const std::string bytes = encode(order);
  const Descriptor input(memfd_create("pset-flush", MFD_CLOEXEC));
  std::array<int, 2> ends{};
  if (!input || pwrite(input.get(), bytes.data(), bytes.size(), 0) != std::ssize(bytes) ||
      pipe2(ends.data(), O_CLOEXEC) != 0) {
    return fail_errno("start " + program.string());
  }
  output_ = Descriptor(ends[0]);
  const Descriptor far_end(ends[1]);
  fcntl(output_.get(), F_SETFL, O_NONBLOCK);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, far_end.get(), STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t all;
  sigfillset(&all);  // a scheduler signals every process, just when the last flush is to be made
  posix_spawnattr_setsigmask(&attributes, &all);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  std::string name = program;
  std::string parent = std::to_string(getpid());
  const std::array<char*, 3> arguments{name.data(), parent.data(), nullptr};
  errno = posix_spawn(&pid_, name.c_str(), &actions, &attributes, arguments.data(), environ);
  Result<> started = errno == 0 ? Result<>() : fail_errno("start " + name);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return started;
}

bool HelperProcess::serve() {
  bool has_moved = false;
  std::array<char, 4096> buffer{};
  while (!outcome_) {
    const ssize_t count = read(output_.get(), buffer.data(), buffer.size());
    if (count < 0) break;
    has_moved = true;
    report_.append(buffer.data(), count);
    report_.erase(0, report_.find_first_not_of('\0'));
    if (count == 0) outcome_ = outcome_in(report_);
  }
  return has_moved;
}

Result<Findings> HelperProcess::finish() {
  for (; !outcome_; serve()) {
    pollfd readable{output_.get(), POLLIN};
    poll(&readable, 1, -1);
  }
  if (pid_ > 0) waitpid(pid_, nullptr, 0);
  return *outcome_;
}

}  // namespace pset::flush
