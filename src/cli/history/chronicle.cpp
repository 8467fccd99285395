#include "cli/history/chronicle.hpp"

#include <algorithm>

#include "cli/history/page.hpp"
#include "cli/history/world_stories.hpp"
#include "cli/observer.hpp"
#include "cli/run/run_status.hpp"
#include "cli/words.hpp"
#include "directory/needs.hpp"
#include "directory/reserves.hpp"
#include "directory/wholeness.hpp"

namespace pset::cli {
namespace {

class Chronicler {
 public:
  explicit Chronicler(const std::filesystem::path& dir) : replay_(dir) { replay_.warn_of_gap(); }

  Chronicle read() && {
    replay_.run([this](const Event& event) { note(event); });
    if (replay_.job() == JobId()) throw Failure(PSET_NOT_YET, "the log holds no job yet");
    story_.job = replay_.job();
    story_.gap = replay_.gap();
    story_.end = replay_.directory().concluded();
    if (story_.gap.empty() && replay_.directory().job_status().is_pending())
      story_.gap = "the job has ended, but not every node has reported how its processes exited";
    story_.coordinator = replay_.coordinator();
    // Compaction drops most meetings, but each that stays has its number.
    for (const auto& [name, set] : story_.sets) story_.meetings += view().all_meetings(name);
    close_nodes();
    judge();
    story_.slow = slow_.all();
    for (Chronicle& world : story_.worlds) {
      std::ranges::copy_if(
          story_.slow, std::back_inserter(world.slow),
          [&](const SlowStory& spell) { return world.world && spell.world == world.world->name; });
    }
    return std::move(story_);
  }

 private:
  using LostBySet = std::map<std::string, LostWork>;

  [[nodiscard]] const View& view() const { return replay_.directory().view(); }

  void note(const Event& event) {
    if (!layout_ && !replay_.directory().layout().sets.empty())
      layout_ = replay_.directory().layout();
    if (event.kind == EventKind::kBegin) story_.begin = event.time;
    const Duration before = std::exchange(story_.last, std::max(story_.last, event.time));
    story_.nodes.resize(replay_.roster().seats());
    slow_.advance(event, replay_);
    switch (event.kind) {
      case EventKind::kProgress:
        work_.advance(event.time, *event.change, view());
        return ledger_of(event.change->note->world.name).end_outage(event.time);
      case EventKind::kVersion:
        note_versions(event);
        note_faults(event);
        note_planned_restart(event);
        note_worlds(event);
        return advance_recoveries(event);
      case EventKind::kDeparture:
        return note_faults(event);
      case EventKind::kAttach:
        story_.attached += event.change->attached.size();
        for (const Cohort& cohort : event.change->attached.cohorts()) used_.set(cohort.node);
        return;
      case EventKind::kMeeting:
        work_.advance(event.time, *event.change, view());
        return advance_recoveries(event);
      case EventKind::kValue:
        note_commit(event);
        ledger_of(event.about).forget_outage();
        return work_.advance(event.time, *event.change, view());
      case EventKind::kExit:
      case EventKind::kSpeed:
        return;
      case EventKind::kWorld:
        if (event.change && event.change->in_memory &&
            event.change->in_memory->fate == MemoryCheckpoint::Fate::kLost) {
          // With --flush, only the resume shows how far the world goes back.
          const std::string& name = event.change->in_memory->world.name;
          if (!flushes_of(name).terms) return note_lost_work(event, name, work_.lose_memory(name));
        }
        if (event.world && (event.world->node || event.world->cause.is_hang()))
          return note_rank(event, *event.world);
        break;
      case EventKind::kEnd:
        if (event.by == kLauncher)
          faults_.give_up(replay_.directory().only_world().name(), Recovery::State::kFatal);
        break;
      case EventKind::kControl:
        if (event.change && event.change->flush && note_flush(event, *event.change->flush)) return;
        break;
      case EventKind::kElection:
        unheard_ = {before, event.time};
        break;
      case EventKind::kRoster:
        note_restarts(event);
        break;
      default:
        break;
    }
    const std::string host = event.origin ? replay_.host_of(*event.origin) : "";
    add_milestone(event.about, {event.time, replay_.headline(event) + name_asker(event.by, host)});
  }

  // The one that has the outages of the world with this name.
  FaultLedger& ledger_of(const std::string& name) {
    WorldStories::World* world = worlds_.find(name);
    return world != nullptr ? world->faults : faults_;
  }

  void advance_recoveries(const Event& event) {
    faults_.advance(event);
    worlds_.advance(event);
  }

  void add_milestone(const std::string& about, const Milestone& milestone) {
    story_.milestones.push_back(milestone);
    if (WorldStories::World* world = worlds_.find(about))
      world->story.milestones.push_back(milestone);
  }

  void note_worlds(const Event& event) {
    for (const EndWorld& ended : event.change->worlds_ended) {
      const std::string& name = ended.world.name;
      if (ended.end.status == 0 || ended.world.version == Version()) continue;
      faults_.give_up(name, Recovery::State::kGivenUp);
      ledger_of(name).give_up(name, Recovery::State::kGivenUp);
    }
  }

  void note_commit(const Event& event) {
    if (const auto& kept = event.change->kept)
      story_.commits[kept->set.name].push_back({event.time, kept->value});
    const auto& sealed = event.change->in_memory;
    if (sealed && sealed->fate == MemoryCheckpoint::Fate::kCommitted)
      story_.commits[sealed->world.name].push_back({event.time, sealed->id.number, true});
  }

  // A coordinator that has itself just started was elected after a power cut or the like. The log
  // can't tell when that struck, so no work is known to have been done since its last entry.
  void note_restarts(const Event& event) {
    const std::optional<NodeId> coordinator = replay_.coordinator();
    if (!event.is_restart || !coordinator || !event.nodes.test(*coordinator)) return;
    const auto [from, to] = std::exchange(unheard_, {});
    if (to <= from) return;
    work_.stand_still(from, to);
    story_.down += to - from;
    worlds_.stand_still(to - from);
    story_.milestones.push_back(
        {event.time, "the daemons were down for up to " + rough_duration(to - from)});
  }

  void note_rank(const Event& event, const WorldEnd& end) {
    event.nodes.for_each([&](NodeId node) { blame(node, NodeState::kProcessFault); });
    const std::string& name = end.world.name;
    Fault fault{.time = end.time,
                .what = event.why,
                .processes = 1,
                .versions = {to_text(view().find(name)->id)},
                .hosts = replay_.hosts_of(event.nodes),
                .lost = work_.interrupt(end.time, name),
                .number = faults_.size()};
    if (WorldStories::World* world = worlds_.find(name)) {
      fault.worlds = {name};
      world->faults.add_rank(fault, name);
    }
    faults_.add_rank(std::move(fault), name);
    ledger_of(name).begin_outage();
  }

  void note_versions(const Event& event) {
    for (const SetChange& change : event.change->sets) {
      SetStory& set = story_.sets[change.set.name];
      const SetPointer current = replay_.directory().view().find(change.set.name);
      set.deleted = !current;
      if (!current) continue;
      set.times.emplace_back(change.set.version, event.time);
      set.size = current->members.size();
      set.vacancies = current->members.vacancies();
      ++story_.versions;
    }
  }

  void note_faults(const Event& event) {
    if (event.change->departed.empty()) return;
    Fault fault{.time = event.time, .what = event.why, .number = faults_.size()};
    FaultLedger::Losses losses;
    const View& before = event.change->sets.empty() ? view() : replay_.before();
    const std::map<std::string, IdSet> awaited = awaited_in(before);
    for_each_departure(*event.change, [&](ProcessId process, Cause cause) {
      if (!is_fault(cause)) return;
      ++fault.processes;
      blame_node(process, cause);
      losses.insert(sets_of(process, *event.change, awaited));
    });
    if (fault.processes == 0) return;
    for (const SetChange& change : event.change->sets) fault.versions.push_back(to_text(change));
    if (!fault.versions.empty()) fault.stages.epoch = view().epoch();
    const LostBySet lost = interrupt_sets(event);
    fault.lost = most_of(lost);
    fault.hosts = replay_.hosts_of(event.nodes);
    fault.effects = replay_.effects(event);
    charge_worlds(fault, event, losses, lost);
    faults_.add_departure(std::move(fault), event.index, losses, before);
    const auto ends_world = [&](const SetChange& set) { return replay_.is_world(set.set.name); };
    if (!replay_.directory().declares_worlds() &&
        std::ranges::any_of(event.change->sets, ends_world))
      faults_.begin_outage();
  }

  // Each declared world that has lost a process gets the fault with its own part of the cost.
  void charge_worlds(Fault& fault, const Event& event, const FaultLedger::Losses& losses,
                     const LostBySet& lost) {
    std::set<std::string> struck;
    for (const std::vector<std::string>& sets : losses) struck.insert(sets.begin(), sets.end());
    for (const std::string& name : struck) {
      WorldStories::World* world = worlds_.find(name);
      if (world == nullptr) continue;
      Fault own{.time = fault.time,
                .what = fault.what,
                .processes = fault.processes,
                .hosts = fault.hosts,
                .stages = fault.stages,
                .number = fault.number,
                .worlds = {name}};
      if (const SetPointer set = view().find(name)) own.versions = {to_text(set->id)};
      std::ranges::copy_if(
          fault.effects, std::back_inserter(own.effects),
          [&](const std::string& effect) { return effect.starts_with(name + ' '); });
      if (lost.contains(name)) own.lost = lost.at(name);
      world->faults.add_departure(std::move(own), event.index, {{name}}, {});
      world->faults.begin_outage();
      fault.worlds.push_back(name);
    }
  }

  // The work that each of the changed sets has to do again.
  LostBySet interrupt_sets(const Event& event) {
    LostBySet lost;
    for (const SetChange& change : event.change->sets) {
      if (change.deleted && worlds_.find(change.set.name) != nullptr) continue;
      if (const auto work = work_.interrupt(event.time, change.set.name))
        lost[change.set.name] = *work;
    }
    return lost;
  }

  static std::optional<LostWork> most_of(const LostBySet& lost) {
    std::optional<LostWork> most;
    for (const auto& [set, work] : lost) {
      if (!most || work.time > most->time) most = work;
    }
    return most;
  }

  // A drain, a retirement or a launched world's resizing or restart is no fault, but undoes work.
  void note_planned_restart(const Event& event) {
    const auto is_moved = [](const Departed& departed) { return departed.cause != Cause::kLeft; };
    const auto changes_world = [&](const SetChange& change) {
      const SetPointer old = replay_.before().find(change.set.name);
      const WorldRecord* world = replay_.directory().world(change.set.name);
      const bool is_asked = world != nullptr && world->state.restart_asked && !world->state.hung;
      return old && replay_.is_world(change.set.name) && (old->digest != change.digest || is_asked);
    };
    if (std::ranges::none_of(event.change->departed, is_moved) &&
        std::ranges::none_of(event.change->sets, changes_world)) {
      return;
    }
    const LostBySet lost = interrupt_sets(event);
    const auto charge = [&](Chronicle& story, const LostWork& work) {
      if (work.time == Duration()) return;  // or a fault has been charged with it
      add_loss(
          story, work.time,
          {event.time, fmt::format("{}; work lost {}, after checkpoint {}", replay_.headline(event),
                                   rough_duration(work.time), work.checkpoint)});
    };
    charge(story_, most_of(lost).value_or(LostWork()));
    for (const auto& [name, work] : lost) {
      if (WorldStories::World* world = worlds_.find(name)) charge(world->story, work);
    }
  }

  [[nodiscard]] const FlushState& flushes_of(const std::string& world) const {
    return replay_.directory().world_table().meant_by(world).flush;
  }

  // True if the note has had its milestone.
  bool note_flush(const Event& event, const FlushNote& note) {
    const FlushState& disk = flushes_of(event.about);
    if (std::holds_alternative<FlushCommitted>(note.what) && story_.commits.contains(event.about)) {
      std::vector<Commit>& commits = story_.commits[event.about];
      const auto flushed = std::ranges::find(commits.rbegin(), commits.rend(), disk.flushed.number,
                                             &Commit::checkpoint);
      if (flushed != commits.rend()) flushed->is_in_memory = false;
    }
    if (!std::holds_alternative<Resumed>(note.what)) return false;
    const Duration lost = work_.go_back(event.about, disk.current);
    if (lost != Duration()) note_lost_work(event, event.about, lost);
    return lost != Duration();
  }

  void note_lost_work(const Event& event, const std::string& set, Duration lost) {
    const Milestone loss{event.time,
                         fmt::format("{}; further work lost {}", event.why, rough_duration(lost))};
    add_loss(story_, lost, loss);
    if (WorldStories::World* world = worlds_.find(set)) add_loss(world->story, lost, loss);
  }

  static void add_loss(Chronicle& story, Duration lost, const Milestone& milestone) {
    story.planned_loss = story.planned_loss.value_or(Duration()) + lost;
    story.milestones.push_back(milestone);
  }

  // The layout's sets that have yet to be formed, with those who were to be in them.
  [[nodiscard]] std::map<std::string, IdSet> awaited_in(const View& before) const {
    std::map<std::string, IdSet> members;
    const auto is_formed = [&](const std::string& set) {
      return before.last_version(set) != Version();
    };
    if (!layout_ || std::ranges::all_of(layout_->sets, is_formed, &LayoutSet::name)) return members;
    for (const LayoutSet& set : layout_->sets) {
      IdSet& ids = members[set.name];
      for_each_number(set.ranks, [&](uint32_t rank) { ids.insert(id_of_rank(rank)); });
      for (const std::string& parent : set.parents) ids.merge(members[parent]);
    }
    std::erase_if(members, [&](const auto& set) { return is_formed(set.first); });
    return members;
  }

  [[nodiscard]] std::vector<std::string> sets_of(
      ProcessId process, const Change& change, const std::map<std::string, IdSet>& awaited) const {
    std::vector<std::string> names;
    for (const SetChange& changed : change.sets) {
      const SetPointer old = replay_.before().find(changed.set.name);
      if (old && old->members.rank_of(process)) names.push_back(changed.set.name);
    }
    for (const auto& [name, members] : awaited) {
      if (members.contains(process)) names.push_back(name);
    }
    return names;
  }

  void blame_node(ProcessId process, Cause cause) {
    const std::optional<ProcessRecord> record = replay_.directory().process(process);
    if (!record) return;
    blame(record->node, is_node_fault(cause) ? NodeState::kSilent : NodeState::kProcessFault);
  }

  void blame(NodeId node, NodeState state) {
    if (node.value >= story_.nodes.size()) return;
    ++story_.nodes[node.value].faults;
    raise(node, state);
  }

  void judge() {
    const Directory& directory = replay_.directory();
    const Reserves reserves = survey_reserves(directory, story_.last);
    story_.spares_left = reserves.usable;
    story_.spares_unusable = directory.spare_count() - reserves.usable;
    for (const auto& [name, world] : directory.worlds()) {
      if (world.end && world.end->status != 0) story_.problems.push_back(explain_end(world));
    }
    // Members that leave are how a job finishes, so their places count only while it runs.
    for (const VacantRanks& vacant : reserves.vacant) {
      if (story_.end && vacant.why == Unfilled::kLeft) continue;
      story_.problems.push_back(explain_vacancy(vacant));
    }
    for (const SetPointer& set : directory.view().sets()) {
      if (!is_emptied(*set, directory)) continue;
      const Emptied* emptied = directory.emptied(set->id.name);
      if (story_.end && (emptied == nullptr || !emptied->lost)) continue;
      story_.problems.push_back(set->id.name + " has no member left");
    }
    for (const std::string& name : unformed_sets(directory)) {
      story_.problems.push_back(name + (story_.end ? " was never formed" : " is not formed yet"));
    }
    const std::optional<End>& end = directory.ended();
    const bool finished = end && end->status == 0 && (end->by_program || is_by_exits(*end));
    story_.faults = std::move(faults_).close(finished);
    std::move(worlds_).close(story_);
    if (story_.unrecovered() == 0) return;
    story_.problems.push_back("it has not recovered from " +
                              counted(story_.unrecovered(), "fault"));
  }

  void close_nodes() {
    for (NodeId node; node.value < story_.nodes.size(); node = node.next()) {
      story_.nodes[node.value].host = replay_.roster().host(node);
      if (!used_.test(node)) raise(node, NodeState::kIdle);
      if (replay_.directory().drained().test(node)) raise(node, NodeState::kDrained);
      story_.nodes[node.value].retired = !replay_.roster().voters().test(node);
      if (story_.nodes[node.value].retired) raise(node, NodeState::kRetired);
    }
  }

  void raise(NodeId node, NodeState state) {
    NodeState& shown = story_.nodes[node.value].state;
    shown = std::max(shown, state);
  }

  Replay replay_;
  Chronicle story_;
  Bitmap used_;                   // nodes that have had a process
  std::optional<Layout> layout_;  // the directory drops its sets once all are formed
  FaultLedger faults_{replay_};
  WorldStories worlds_{replay_};
  WorkLedger work_;
  SlowSpells slow_;
  std::pair<Duration, Duration> unheard_;  // from the entry before the last election until that
};

// A daemon that hears a quorum may still be far behind it. Returns why that can't be ruled out.
std::string catch_up(const std::filesystem::path& dir) {
  const Result<Daemon> daemon = find_daemon(dir);
  if (!daemon || !daemon->status.in_touch || daemon->status.ended || daemon->status.job == JobId())
    return "";  // the log's reader knows what that means
  try {
    std::ignore = Observer(*daemon).latest();
    return "";
  } catch (const Failure& failure) {
    if (failure.status() == PSET_ENDED) return "";
    return fmt::format("this node's log may be behind the job: {}", failure.what());
  }
}

}  // namespace

Chronicle read_chronicle(const std::filesystem::path& dir) {
  const std::string doubt = catch_up(dir);
  Chronicle story = Chronicler(dir).read();
  if (story.gap.empty() && !story.end) story.gap = doubt;
  return story;
}

Chronicle narrow_to_world(Chronicle job, const std::string& name) {
  std::vector<std::string> names;
  for (Chronicle& story : job.worlds) {
    names.push_back(story.world.value().name);
    if (names.back() != name) continue;
    story.gap = job.gap;
    story.nodes = std::move(job.nodes);
    story.coordinator = job.coordinator;
    story.spares_left = job.spares_left;
    story.spares_unusable = job.spares_unusable;
    return std::move(story);
  }
  throw names.empty() ? no_declared_worlds() : unknown_name("world", name, names);
}

}  // namespace pset::cli
