#include "agent/crew.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <random>
#include <thread>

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
  return step.action == Action::kRebuild &&
         (part.node == step.lost || (part.role == Role::kVictim && part.number == step.crash));
}

bool takes_part(const Setup& setup, const Part& part, const Step& step) {
  const bool prepare = step.action == Action::kPrepare;
  switch (part.role) {
    case Role::kNode:
      return part.node != step.absent &&
             (prepare || step.action == Action::kRebuild || speaks_for_node(setup, part));
    case Role::kAuthor:
      return prepare || (part.number == step.author && step.action != Action::kLatest);
    case Role::kReader:
      return false;
    case Role::kVictim:
    case Role::kSpare:
      return prepare || step.action == Action::kRebuild;
  }
  return false;
}

std::unique_ptr<Agent> make_agent(const Setup& setup, const Part& part) {
  const bool offering = setup.system == "offers";
  if (setup.system == "pset" || offering) return make_pset_agent(part, offering);
  return (setup.system == "floor" ? make_floor_agent : make_peer_agent)(setup, part);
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

void Crew::recruit(const Part& part) {
  const pid_t crew = ::getpid();
  const size_t index = board_.add_agent();
  members_.push_back({part, checked(::fork(), "fork")});
  if (members_.back().pid != 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != crew) ::_exit(1);
  serve(part, index);
}

void Crew::serve(const Part& part, size_t index) {
  try {
    const auto agent = make_agent(setup_, part);
    if (part.role == Role::kReader) {
      agent->prepare(board_.await_step());
      read_for_ever(*agent, part);
    }
    for (;;) {
      const Step step = board_.await_step();
      while (is_killed(part, step)) ::pause();
      board_.finish(index,
                    takes_part(setup_, part, step) ? perform(*agent, part, step) : Outcome{});
    }
  } catch (const std::exception& error) {
    board_.fail(fmt::format("an agent of node {}: {}", part.node, error.what()));
  }
  ::_exit(1);
}

// A read that is due while the last is still under way is left out, so the report gives the rate
// that was served.
void Crew::read_for_ever(Agent& agent, const Part& part) {
  std::mt19937 random(part.node);
  std::exponential_distribution gap_ns(1e-9 * setup_.reads_per_s / setup_.nodes);
  for (;;) {
    sleep_until(now() + static_cast<int64_t>(gap_ns(random)));
    if (agent.read_once()) board_.count_read();
  }
}

Outcome Crew::play(const Step& step) {
  std::vector<pid_t> victims;
  uint32_t players = 0;
  for (Member& member : members_) {
    if (member.pid == 0) continue;
    if (is_killed(member.part, step)) victims.push_back(std::exchange(member.pid, 0));
    players += member.pid != 0 && member.part.role != Role::kReader;
  }
  board_.open(step, players);

  Outcome all;
  if (step.server_pid != 0 || !victims.empty()) all.began = sleep_until(step.start);
  // A lost node's daemon goes first, or it would report the others.
  if (step.server_pid != 0)
    checked(::kill(step.server_pid, step.lost == kNobody ? SIGSTOP : SIGKILL), "kill");
  for (const pid_t victim : victims) checked(::kill(victim, SIGKILL), "kill");
  await_agents();
  for (const pid_t victim : victims) checked(::waitpid(victim, nullptr, 0), "waitpid");
  for (const Outcome& outcome : board_.outcomes()) merge(all, outcome);
  all.reads = board_.reads();
  return all;
}

void Crew::await_agents() {
  const auto limit = Clock::now() + kStepLimit;
  while (!board_.await_finish(500ms)) {
    require(board_.failure().empty(), "{}", board_.failure());
    require(Clock::now() < limit, "{} agents had no answer within {} s", board_.unfinished(),
            kStepLimit.count());
  }
  require(board_.failure().empty(), "{}", board_.failure());  // a reader's
}

}  // namespace pset::bench
