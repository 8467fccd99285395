#include "launch/filters.hpp"

#include <unistd.h>

#include <algorithm>
#include <span>

namespace pset::launch {
namespace {

// Those that a shell script can name. An MPI program may have thousands more.
constexpr int kWatchedDescriptors = 10;
// A rank may take a moment to exit after it has closed its output.
constexpr Duration kTimeToExit = std::chrono::milliseconds(500);

bool writes_to(pid_t pid, const PipeEnd::Id& pipe) {
  return std::ranges::any_of(descriptors_of(pid), [&](int number) {
    const std::optional<PipeEnd> end = pipe_end(pid, number);
    return end && end->writes && end->id == pipe;
  });
}

}  // namespace

void Filters::Use::add(bool is_fed, bool is_running, Duration elapsed) {
  if (is_fed) {
    fed += elapsed;
    idle = {};
  } else if (!is_running) {
    idle += elapsed;
  }
}

bool Filters::Use::is_spent() const { return idle > std::max(fed, kTimeToExit); }

void Filters::look(const std::vector<pid_t>& family, int input, Duration elapsed) {
  struct Seen {
    bool is_fed = false;
    bool is_running = false;  // some reader
  };
  std::map<PipeEnd::Id, Seen> seen;
  for (const pid_t pid : std::span(family).subspan(1)) {
    const bool is_running = has_running_thread(pid);
    bool is_fed = false;
    for (int number = 0; number < kWatchedDescriptors; ++number) {
      const std::optional<PipeEnd> end = source_of(pid, number, input);
      if (!end) continue;
      const auto [pipe, is_new] = seen.try_emplace(end->id);
      if (is_new) pipe->second.is_fed = end->named || has_writer(pid, number);
      pipe->second.is_running |= is_running;
      is_fed |= pipe->second.is_fed;
    }
    if (is_fed || readers_.contains(pid)) readers_[pid].add(is_fed, is_running, elapsed);
  }
  std::erase_if(readers_,
                [](const auto& one) { return one.second.is_spent() || state_of(one.first).dead; });
  std::erase_if(
      pipes_, [&](const auto& one) { return !one.second.is_spent() && !seen.contains(one.first); });
  for (const auto& [id, pipe] : seen) pipes_[id].add(pipe.is_fed, pipe.is_running, elapsed);
}

bool Filters::admit(pid_t pid, int input) {
  const ProcessState state = state_of(pid);
  const std::vector<int> numbers = descriptors_of(pid);
  const auto is_source = [&](int number) { return source_of(pid, number, input).has_value(); };
  const auto is_read = [&](int number) {
    const std::optional<PipeEnd> end = pipe_end(pid, number);
    return end && !end->writes && !is_spent(end->id);
  };
  // A shell that has just forked is about to move the pipe to its standard input, so that is last.
  const bool is_new = state.forked && state.running && std::ranges::any_of(numbers, is_read);
  if (std::ranges::any_of(numbers, is_source) || is_source(STDIN_FILENO)) readers_[pid] = {};
  return is_new || readers_.contains(pid);
}

bool Filters::is_spent(const PipeEnd::Id& pipe) const {
  return pipes_.contains(pipe) && pipes_.at(pipe).is_spent();
}

std::optional<PipeEnd> Filters::source_of(pid_t pid, int number, int input) const {
  const std::optional<PipeEnd> end = pipe_end(pid, number);
  if (!end || end->writes || (number != STDIN_FILENO && !end->named) || is_spent(end->id))
    return std::nullopt;
  const auto feeds = [&](pid_t member) { return member != pid && writes_to(member, end->id); };
  const std::optional<PipeEnd> ours = pipe_end(getpid(), input);
  return (ours && ours->id == end->id) || std::ranges::any_of(family_of(pid), feeds) ? std::nullopt
                                                                                     : end;
}

}  // namespace pset::launch
