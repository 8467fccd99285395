#include "os/signal_witness.hpp"

namespace pset::launch {
namespace {

// For a sender to go through a node's processes.
constexpr Duration kTimeToSend = std::chrono::milliseconds(90);
constexpr Duration kLongestWait = std::chrono::seconds(1);

// The shell that reports is as far below the launcher as the ranks are, so that a signal to the
// launcher's children misses it too. A read fails at a signal, or at the launcher's end.
constexpr const char* kScript = R"sh(exec >&0; trap : "$@"; (trap : "$@"; (
for n; do trap "echo $n; had=1" $n; done
while had=; read n && echo 0 || [ "$had" ]; do :; done); :); :)sh";

}  // namespace

Bystander::Bystander() {
  std::vector<int> signals{SIGHUP, SIGINT, SIGTERM};
  signals.insert(signals.end(), kWarnings.begin(), kWarnings.end());
  Command command{.arguments = {"/bin/sh", "-c", kScript, "bystander"},
                  .descriptors = {{STDOUT_FILENO, -1}, {STDERR_FILENO, -1}},
                  .outlives_us = true};
  for (const int signal : signals) command.arguments.push_back(std::to_string(signal));
  // A shell can't trap what is blocked or ignored at its start.
  command.before_exec = [&] {
    for (const int signal : signals) std::signal(signal, SIG_DFL);
    sigset_t none;
    sigemptyset(&none);
    return sigprocmask(SIG_SETMASK, &none, nullptr) == 0;
  };
  if (auto shell = Helper::start(std::move(command))) shell_ = *std::move(shell);
}

std::map<int, Time> Bystander::take(Time now) {
  if (shell_ && !shell_->connection().is_open()) shell_.reset();
  if (shell_) shell_->connection().exchange();
  for (size_t size = 0; shell_ && (size = shell_->connection().unread().find('\n') + 1) > 0;) {
    const std::string line = shell_->connection().take_bytes(size);
    const auto signal = static_cast<int>(std::strtol(line.c_str(), nullptr, 10));
    reported_[signal] = now;
    if (signal == 0 && asked_ != kNever) reported_until_ = std::exchange(asked_, kNever);
  }
  std::map<int, Time> known;
  for (const auto& [signal, came] : open_) {
    if (reported_[signal] + kEchoTime >= came) {
      known[signal] = std::min(came, reported_[signal]);
    } else if (!shell_ || reported_until_ >= came + kTimeToSend || now >= came + kLongestWait) {
      known[signal] = {};
    } else if (now >= came + kTimeToSend && asked_ == kNever) {
      asked_ = now;
      shell_->connection().write("\n");
    }
  }
  for (const auto& [signal, time] : known) open_.erase(signal);
  return known;
}

void Bystander::watch(Poller& poller) {
  if (shell_) shell_->connection().watch(poller, [] {});
}

}  // namespace pset::launch
