#include "cli/commands/status_questions.hpp"

#include <sysexits.h>

#include <algorithm>
#include <exception>
#include <map>

#include "cli/daemons.hpp"
#include "cli/history/job_log.hpp"
#include "cli/history/replay.hpp"
#include "cli/run/places.hpp"
#include "cli/run/run_status.hpp"
#include "cli/which_run.hpp"

namespace pset::cli {
namespace {

namespace fs = std::filesystem;

constexpr int kExitUntold = 125;

bool lacks_quorum(const fs::path& dir) {
  const admin::Status status = must(find_daemon(dir)).status;
  return status.job != JobId() && !status.in_touch && !status.ended;
}

// Only a daemon that is in touch can say that the job has no end.
void require_daemon_in_touch(const fs::path& dir) {
  if (lacks_quorum(dir))
    throw Failure(PSET_NO_QUORUM, "this node has no quorum, so the job may have ended without it");
}

std::optional<End> end_in(const fs::path& dir) {
  std::optional<End> end = must(find_end(dir));
  if (!end) require_daemon_in_touch(dir);
  return end;
}

bool has_ended(const fs::path& dir) { return end_in(dir).has_value(); }

bool has_ended_by_exits(const fs::path& dir) {
  const std::optional<End> end = end_in(dir);
  return end && is_by_exits(*end);
}

bool is_ending(const fs::path& dir) {
  if (const Result<Daemon> daemon = find_daemon(dir)) {
    if (daemon->status.ending) return true;
  } else if (JobLog log(dir); log.end() || log.may_have_an_end()) {
    return !log.end();
  }
  require_daemon_in_touch(dir);
  return false;
}

bool has_asked_for_requeue(const WorldRecord& world) {
  if (world.end) return world.end->status == EX_TEMPFAIL;
  return world.state.signs.asks_for_requeue;
}

// For a job whose time is up, and which may be killed before it has its status.
bool asks_for_requeue(const fs::path& dir) {
  if (const Result<Daemon> daemon = find_daemon(dir, {.worlds = true})) {
    const admin::Status& status = daemon->status;
    if (const auto& end = status.ended ? status.ended : status.ending)
      return end->status == EX_TEMPFAIL;
    if (status.declares_worlds) return std::ranges::any_of(status.worlds, has_asked_for_requeue);
    if (!status.world.set.name.empty()) return status.world.signs.asks_for_requeue;
  }
  Replay replay(JobLog::with_unsure_entries(dir));
  bool has_task_asked = false;
  replay.run([&](const Event& event) {
    if (event.change == nullptr || !event.change->status) return;
    has_task_asked |= std::ranges::any_of(event.change->status->exits, is_wish_for_requeue);
  });
  const Directory& directory = replay.directory();
  if (directory.ended()) return directory.ended()->status == EX_TEMPFAIL;
  return has_task_asked || std::ranges::any_of(directory.worlds(), [](const auto& named) {
           return has_asked_for_requeue(named.second);
         });
}

const std::map<std::string, bool (*)(const fs::path&)>& questions() {
  static const std::map<std::string, bool (*)(const fs::path&)> kQuestions{
      {"asking-for-requeue", asks_for_requeue}, {"ended", has_ended},
      {"ended-by-exits", has_ended_by_exits},   {"ending", is_ending},
      {"finished", have_tasks_finished},        {"no-quorum", lacks_quorum}};
  return kQuestions;
}

}  // namespace

std::vector<std::string> states_to_ask_for() {
  std::vector<std::string> states;
  for (const auto& [state, question] : questions()) states.push_back(state);
  return states;
}

int answer_is(const fs::path& dir, const std::vector<std::string>& states) try {
  require_meant_run(dir);
  std::exception_ptr unanswered;  // a yes to another question makes up for it
  for (const std::string& state : states) {
    try {
      if (questions().at(state)(dir)) return kExitOk;
    } catch (const Failure&) {
      unanswered = std::current_exception();
    }
  }
  if (unanswered) std::rethrow_exception(unanswered);
  return kExitFailure;
} catch (const Failure& failure) {
  progress(failure.what());
  return kExitUntold;
}

}  // namespace pset::cli
