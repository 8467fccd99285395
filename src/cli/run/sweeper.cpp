#include "cli/run/sweeper.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <iostream>
#include <thread>

#include "cli/daemons.hpp"
#include "cli/failure.hpp"
#include "proctrack/linger.hpp"

namespace pset::cli {
namespace {

constexpr std::string_view kFlag = "--sweeper";

}  // namespace

Sweeper::Sweeper()
    : helper_(must(launch::Helper::start({.arguments = {"/proc/self/exe", std::string(kFlag)},
                                          .descriptors = {{STDOUT_FILENO, -1}, {STDERR_FILENO, -1}},
                                          .outlives_us = true}))) {}

Sweeper::~Sweeper() {
  if (helper_->wake() && kill(helper_->pid(), SIGKILL) == 0) waitpid(helper_->pid(), nullptr, 0);
}

void Sweeper::tell(pid_t word) { helper_->connection().write(fmt::format("{}\n", word)); }

void serve_if_sweeper(int argc, char** argv) {
  if (argc != 2 || argv[1] != kFlag) return;
  prctl(PR_SET_NAME, "pset-sweeper");
  std::set<pid_t> sessions;
  for (pid_t word = 0; std::cin >> word;) {
    sessions.erase(-word);
    if (word > 0) sessions.insert(word);
  }
  // Over and over, since a process may fork as it is being killed.
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const launch::Processes left = launch::living_in(launch::all_processes(), sessions);
    if (left.seen.empty()) std::_Exit(0);
    for (const pid_t pid : left) kill(pid, SIGKILL);
  }
}

}  // namespace pset::cli
