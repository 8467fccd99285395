#include "launch/node/world_runners.hpp"

#include "directory/job_status.hpp"
#include "launch/node/world_plan.hpp"

namespace pset::launch {

Result<WorldRunner*> WorldRunners::add_only_world() {
  return WorldRunner::open(plan_, node_, output_).map([&](std::unique_ptr<WorldRunner> runner) {
    return runners_.emplace_back(std::move(runner)).get();
  });
}

Result<bool> WorldRunners::add_new_worlds(Time deadline) {
  bool has_added = false;
  for (const supervision::WorldNews& news : node_.supervision.notice().worlds) {
    const std::string& name = news.terms.set;
    // The notice and the view come by different ways, and either may be the older.
    if (news.end || !node_.pool.claim(name) || names_.contains(name)) continue;
    if (has_added && current_time() >= deadline) break;
    if (const Result<> added = add(news.terms); !added) return tl::unexpected(added.error());
    has_added = true;
  }
  return has_added;
}

Result<> WorldRunners::add(const WorldTerms& terms) {
  Plan plan = plan_for_world(plan_, terms);
  const Result<Output*> output = outputs_.open(plan);
  if (!output) return tl::unexpected(output.error());
  Result<std::unique_ptr<WorldRunner>> runner = WorldRunner::open(std::move(plan), node_, **output);
  if (!runner) return tl::unexpected(runner.error());
  WorldRunner& added = *runners_.emplace_back(*std::move(runner));
  added.follow_job();
  for (const auto& [warning, view] : warned_at_) {
    if (last_warnings_.contains(warning)) {
      added.owe_warning(warning, UINT64_MAX);
    } else if (view.find(terms.set) || std::ranges::count(plan_.layout_sets, terms.set) > 0) {
      added.owe_warning(warning, view.all_meetings(terms.set) - view.meetings(terms.set));
    }
  }
  names_.insert(terms.set);
  node_.supervision.follow_world(terms.set);
  return {};
}

void WorldRunners::note_warning(int warning) {
  warned_at_[warning] = node_.pool.view();
  const std::chrono::seconds left(plan_.ends_at - std::time(nullptr));
  if (left >= Duration() && left <= EndSigns::kLifeOfAWarning) last_warnings_.insert(warning);
}

void WorldRunners::remove_done() {
  for (std::unique_ptr<WorldRunner>& runner : runners_) {
    if (runner->step() != WorldRunner::Step::kDone) continue;
    const std::string name = runner->name();
    Output& output = runner->output();
    if (!plan_.many_worlds) only_world_ = runner->world();
    runner.reset();
    if (names_.erase(name) == 0) continue;
    outputs_.close(output);
    node_.supervision.unfollow_world(name);
  }
  std::erase(runners_, nullptr);
  // This also frees the outputs that have been written since they were closed.
  if (std::string why = outputs_.loss(); !why.empty())
    node_.supervision.note_loss({kResultsLost, std::move(why)});
  // The world's later attempts may run elsewhere, and must not get 0.
  for (const std::string& name : outputs_.lossy_worlds()) node_.supervision.note_lost_output(name);
  report_services();
}

// Ranks that have called pset_end go on to write their results, and may need a service for that.
void WorldRunners::report_services() {
  if (!node_.supervision.notice().ended) return;
  bool has_service = false;
  for (const auto& runner : runners_) {
    if (!runner->has_ranks()) continue;
    if (!runner->is_service()) return;
    has_service = true;
  }
  if (has_service) node_.supervision.note_only_serves();
}

WorldRunner& WorldRunners::named(const std::string& name) const {
  const auto found = std::ranges::find(runners_, name, &WorldRunner::name);
  PSET_ASSERT(found != runners_.end());
  return **found;
}

bool WorldRunners::has_one_before(WorldRunner::Step step) const {
  return std::ranges::any_of(runners_, [&](const auto& runner) { return runner->step() < step; });
}

}  // namespace pset::launch
