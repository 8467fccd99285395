#include "cli/history/world_stories.hpp"

#include <algorithm>

#include "cli/words.hpp"
#include "cli/world_list.hpp"

namespace pset::cli {

WorldStories::World* WorldStories::find(const std::string& name) {
  if (const auto known = worlds_.find(name); known != worlds_.end()) return &known->second;
  const Directory& directory = replay_.directory();
  if (!directory.declares_worlds() || directory.world(name) == nullptr) return nullptr;
  return &worlds_.emplace(name, World{FaultLedger(replay_)}).first->second;
}

void WorldStories::advance(const Event& event) {
  std::set<std::string> names;
  for (const SetChange& set : event.change->sets) names.insert(set.set.name);
  for (const Met& met : event.change->met) names.insert(met.set.name);
  for (const std::string& name : names) {
    if (World* world = find(name)) world->faults.advance(event);
  }
}

void WorldStories::stand_still(Duration time) {
  for (const auto& [name, record] : replay_.directory().worlds()) {
    if (World* world = record.end ? nullptr : find(name)) world->story.down += time;
  }
}

Chronicle WorldStories::close(const WorldRecord& record, const Chronicle& job) {
  const std::string& name = record.name();
  const Directory& directory = replay_.directory();
  World& world = *find(name);
  Chronicle story = std::move(world.story);
  story.job = job.job;
  story.gap = job.gap;
  story.begin = std::max(record.started_at, job.begin);
  story.last = std::max(story.begin, record.end ? record.ended_at : job.last);
  story.end = end_of(record, job.end);
  story.faults = std::move(world.faults).close(story.end && story.end->status == 0);
  story.meetings = directory.view().all_meetings(name);
  if (const auto commits = job.commits.find(name); commits != job.commits.end())
    story.commits.insert(*commits);
  if (const auto set = job.sets.find(name); set != job.sets.end()) {
    story.sets.insert(*set);
    story.versions = set->second.times.size();
  }
  const SetPointer set = directory.view().find(name);
  const uint32_t vacant = set ? set->members.vacancies() : 0;
  story.world = {name, phase_of(record, directory.ended().has_value(), vacant != 0), record.ranks,
                 record.state.restarts};
  if (story.world->phase == WorldPhase::kFailed) story.problems.push_back(explain_end(record));
  if (vacant != 0) story.problems.push_back(name + " lacks " + counted(vacant, "rank"));
  return story;
}

void WorldStories::close(Chronicle& job) && {
  if (!replay_.directory().declares_worlds()) return;
  for (const auto& [name, record] : replay_.directory().worlds()) {
    Chronicle story = close(record, job);
    for (const Fault& own : story.faults) {
      Fault& fault = job.faults[own.number];
      fault.outage = std::max(fault.outage, own.outage);
    }
    job.worlds.push_back(std::move(story));
  }
}

}  // namespace pset::cli
