#include "agent/crew.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "agent/agent.hpp"
#include "agent/require.hpp"

namespace pset::bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kStepLimit = 60s;
// The leader may be on another machine, and must be stopped before the author writes.
constexpr int64_t kAfterSilenceNs = 20'000'000;

int64_t now() { return std::chrono::nanoseconds(Clock::now().time_since_epoch()).count(); }

// Each agent has its own timer: one waker would take milliseconds to get round them all.
int64_t sleep_until(int64_t time) {
  std::this_thread::sleep_until(Clock::time_point(std::chrono::nanoseconds(time)));
  return now();
}

bool is_killed(const Part& part, const Step& step) {
  return part.role == Role::kVictim && step.action == Action::kRebuild && part.number == step.crash;
}

bool takes_part(const Part& part, const Step& step) {
  const bool prepare = step.action == Action::kPrepare;
  switch (part.role) {
    case Role::kNode:
      return part.number != step.absent;
    case Role::kAuthor:
      return prepare || (part.number == step.author && step.action != Action::kLatest);
    case Role::kVictim:
      return prepare || step.action == Action::kRebuild;
    case Role::kSpare:
      return part.number <= step.crash && (prepare || step.action == Action::kRebuild);
  }
  return false;
}

Outcome write(Agent& agent, const Step& step) {
  const int64_t began = sleep_until(step.start + (step.silence ? kAfterSilenceNs : 0));
  step.action == Action::kPublish ? agent.publish(step) : agent.report_crash(step);
  return {.began = step.silence ? 0 : began};
}

uint64_t answer(Agent& agent, const Step& step) {
  if (step.action == Action::kPublish) return agent.await_news(step);
  if (step.action == Action::kRebuild) return agent.rebuild(step);
  sleep_until(step.start);
  return agent.read_latest(step);
}

Outcome perform(Agent& agent, const Part& part, const Step& step) {
  if (step.action == Action::kPrepare) {
    agent.prepare(step);
    return {};
  }
  if (part.role == Role::kAuthor) return write(agent, step);
  const bool late = now() > step.start;
  const uint64_t digest = answer(agent, step);
  return {.finished = now(), .digest = digest, .late = late};
}

void merge(Outcome& all, const Outcome& one) {
  require(all.digest == 0 || one.digest == 0 || all.digest == one.digest,
          "two agents got different answers");
  all = {std::max(all.began, one.began), std::max(all.finished, one.finished),
         std::max(all.digest, one.digest), all.late + one.late};
}

}  // namespace

Crew::Crew(Setup setup) : setup_(std::move(setup)), board_(setup_.parts.size()) {
  const pid_t crew = ::getpid();
  for (size_t agent = 0; agent < setup_.parts.size(); ++agent) {
    pids_.push_back(checked(::fork(), "fork"));
    if (pids_.back() != 0) continue;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() != crew) ::_exit(1);
    serve(agent);
  }
}

void Crew::serve(size_t index) {
  const Part& part = setup_.parts[index];
  try {
    const auto agent = (setup_.system == "pset" ? make_pset_agent : make_peer_agent)(setup_, part);
    for (;;) {
      const Step step = board_.await_step();
      while (is_killed(part, step)) ::pause();
      board_.finish(index, takes_part(part, step) ? perform(*agent, part, step) : Outcome{});
    }
  } catch (const std::exception& error) {
    board_.fail(fmt::format("agent {}: {}", part.number, error.what()));
  }
  ::_exit(1);
}

Outcome Crew::play(const Step& step) {
  pid_t victim = 0;
  for (size_t agent = 0; agent < pids_.size(); ++agent) {
    if (is_killed(setup_.parts[agent], step)) victim = std::exchange(pids_[agent], 0);
  }
  board_.open(step, pids_.size() - std::ranges::count(pids_, 0));

  Outcome all;
  if (const pid_t target = victim != 0 ? victim : step.leader_pid) {
    all.began = sleep_until(step.start);
    checked(::kill(target, victim != 0 ? SIGKILL : SIGSTOP), "kill");
  }
  await_agents();
  if (victim != 0) checked(::waitpid(victim, nullptr, 0), "waitpid");
  for (const Outcome& outcome : board_.outcomes()) merge(all, outcome);
  return all;
}

void Crew::await_agents() {
  const auto limit = Clock::now() + kStepLimit;
  while (!board_.await_finish(500ms)) {
    require(board_.failure().empty(), "{}", board_.failure());
    require(Clock::now() < limit, "{} agents had no answer within {} s", board_.unfinished(),
            kStepLimit.count());
  }
}

}  // namespace pset::bench
