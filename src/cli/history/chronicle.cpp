#include "cli/history/chronicle.hpp"

#include <algorithm>
#include <numeric>

#include "cli/history/page.hpp"
#include "cli/history/replay.hpp"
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
    for (Fault& fault : story_.faults) {
      const auto timed = replay_.repairs().find(fault.stages.epoch);
      if (timed != replay_.repairs().end()) fault.stages = timed->second;
      end_work_at_silence(fault);
    }
    close_nodes();
    judge();
    return std::move(story_);
  }

 private:
  struct Blame {
    size_t fault = 0;
    std::string world;
    uint64_t meeting = 0;  // that told of it, of all on that name
  };

  [[nodiscard]] const View& view() const { return replay_.directory().view(); }

  void note(const Event& event) {
    if (!layout_ && !replay_.directory().layout().sets.empty())
      layout_ = replay_.directory().layout();
    if (event.kind == EventKind::kBegin) story_.begin = event.time;
    const Duration before = std::exchange(story_.last, std::max(story_.last, event.time));
    story_.nodes.resize(replay_.roster().seats());
    switch (event.kind) {
      case EventKind::kProgress:
        work_.advance(event.time, *event.change, view());
        return end_outage(event.time);
      case EventKind::kVersion:
        note_versions(event);
        note_faults(event);
        note_planned_restart(event);
        return recoveries_.advance(event.time, *event.change, replay_.directory().view());
      case EventKind::kDeparture:
        return note_faults(event);
      case EventKind::kAttach:
        story_.attached += event.change->attached.size();
        for (const Cohort& cohort : event.change->attached.cohorts()) used_.set(cohort.node);
        return;
      case EventKind::kMeeting:
        work_.advance(event.time, *event.change, view());
        return recoveries_.advance(event.time, *event.change, replay_.directory().view());
      case EventKind::kValue:
        note_commit(event);
        outage_of_.reset();  // it ended at some unknown time before this checkpoint
        return work_.advance(event.time, *event.change, view());
      case EventKind::kExit:
        return;
      case EventKind::kWorld:
        if (event.change && event.change->in_memory &&
            event.change->in_memory->fate == MemoryCheckpoint::Fate::kLost) {
          return note_lost_memory(event, event.change->in_memory->world.name);
        }
        if (event.world && (event.world->node || event.world->cause.is_hang()))
          return note_rank(event, *event.world);
        break;
      case EventKind::kEnd:
        if (event.by == kLauncher && blamed_ &&
            blamed_->meeting == view().all_meetings(blamed_->world)) {
          recoveries_.note_fatal(blamed_->fault);
        }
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
    story_.milestones.push_back({event.time, replay_.headline(event) + name_asker(event.by, host)});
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
    story_.milestones.push_back(
        {event.time, "the daemons were down for up to " + rough_duration(to - from)});
  }

  // Work stops when a node falls silent, and the recovery is counted from then on.
  static void end_work_at_silence(Fault& fault) {
    if (!fault.lost) return;
    const Duration silence = std::min(fault.lost->time, fault.before_verdict());
    fault.lost->time -= silence;
    if (fault.outage) *fault.outage += silence;
  }

  // It is charged to the fault that began it, so that no time counts twice.
  void end_outage(Duration time) {
    if (!outage_of_) return;
    Fault& fault = story_.faults[*outage_of_];
    fault.outage = std::max(time - fault.time, Duration());
    outage_of_.reset();
  }

  // The meeting that tells of it comes next, and begins the new world.
  void note_rank(const Event& event, const WorldEnd& end) {
    event.nodes.for_each([&](NodeId node) { blame(node, NodeState::kProcessFault); });
    recoveries_.add_fault(end.time, {{end.world.name}});
    const SetPointer next = replay_.directory().view().find(end.world.name);
    story_.faults.push_back({.time = end.time,
                             .what = event.why,
                             .processes = 1,
                             .versions = {to_text(next->id)},
                             .hosts = replay_.hosts_of(event.nodes),
                             .lost = work_.interrupt(end.time, end.world.name)});
    if (!outage_of_) outage_of_ = story_.faults.size() - 1;
    blamed_ = {story_.faults.size() - 1, end.world.name, view().all_meetings(end.world.name)};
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
    Fault fault{.time = event.time, .what = event.why};
    std::set<std::vector<std::string>> losses;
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
    fault.lost = interrupt_sets(event);
    fault.hosts = replay_.hosts_of(event.nodes);
    fault.effects = replay_.effects(event);
    recoveries_.add_fault(event.time, losses, before);
    entries_[story_.faults.size()] = event.index;
    const auto ends_world = [&](const SetChange& set) { return replay_.is_world(set.set.name); };
    if (!outage_of_ && std::ranges::any_of(event.change->sets, ends_world))
      outage_of_ = story_.faults.size();
    story_.faults.push_back(std::move(fault));
  }

  // The most work that any of the changed sets has to do again.
  std::optional<LostWork> interrupt_sets(const Event& event) {
    std::optional<LostWork> most;
    for (const SetChange& change : event.change->sets) {
      const std::optional<LostWork> lost = work_.interrupt(event.time, change.set.name);
      if (lost && (!most || lost->time > most->time)) most = lost;
    }
    return most;
  }

  // A drain, a retirement or a launched world's resizing or restart is no fault, but undoes work.
  void note_planned_restart(const Event& event) {
    const auto is_moved = [](const Departed& departed) { return departed.cause != Cause::kLeft; };
    const auto changes_world = [&](const SetChange& change) {
      const SetPointer old = replay_.before().find(change.set.name);
      const WorldState& world = replay_.directory().world();
      return old && replay_.is_world(change.set.name) &&
             (old->digest != change.digest || (world.restart_asked && !world.hung));
    };
    if (std::ranges::none_of(event.change->departed, is_moved) &&
        std::ranges::none_of(event.change->sets, changes_world)) {
      return;
    }
    const std::optional<LostWork> lost = interrupt_sets(event);
    if (!lost || lost->time == Duration()) return;  // or a fault has been charged with it
    story_.planned_loss = story_.planned_loss.value_or(Duration()) + lost->time;
    story_.milestones.push_back(
        {event.time, fmt::format("{}; work lost {}, after checkpoint {}", replay_.headline(event),
                                 rough_duration(lost->time), lost->checkpoint)});
  }

  void note_lost_memory(const Event& event, const std::string& set) {
    const Duration lost = work_.lose_memory(set);
    story_.planned_loss = story_.planned_loss.value_or(Duration()) + lost;
    story_.milestones.push_back(
        {event.time, fmt::format("{}; further work lost {}", event.why, rough_duration(lost))});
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

  // Work stands still from the fault itself, and goes on only when the old ranks' leases are over.
  void add_waits(Fault& fault, Index entry) const {
    if (fault.recovery.state != Recovery::State::kRecovered) return;
    Duration& taken = fault.recovery.taken;
    if (const auto end = replay_.lease_ends().find(entry); end != replay_.lease_ends().end())
      taken = std::max(taken, end->second - fault.time);
    taken += fault.before_verdict();
  }

  void judge() {
    const Directory& directory = replay_.directory();
    const Reserves reserves = survey_reserves(directory, story_.last);
    story_.spares_left = reserves.usable;
    story_.spares_unusable = directory.spare_count() - reserves.usable;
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
    const std::vector<Recovery> recoveries =
        std::move(recoveries_).finish(directory.view(), finished);
    for (size_t fault = 0; fault < recoveries.size(); ++fault) {
      story_.faults[fault].recovery = recoveries[fault];
      add_waits(story_.faults[fault], entries_[fault]);
    }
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
  Recoveries recoveries_{[this](const Set& set) { return is_damaged(set, replay_.directory()); }};
  std::map<size_t, Index> entries_;  // by fault
  WorkLedger work_;
  std::pair<Duration, Duration> unheard_;  // from the entry before the last election until that
  std::optional<size_t> outage_of_;        // the fault since which no world has made progress
  std::optional<Blame> blamed_;            // the last of a rank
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

Duration Fault::before_verdict() const {
  const auto count = std::min<ptrdiff_t>(std::ssize(stages.times), RepairStages::kAlarm);
  return std::accumulate(stages.times.begin(), stages.times.begin() + count, Duration());
}

std::vector<Duration> Chronicle::recoveries() const {
  std::vector<Duration> times;
  for (const Fault& fault : faults) {
    if (fault.recovery.state == Recovery::State::kRecovered) times.push_back(fault.recovery.taken);
  }
  std::ranges::sort(times);
  return times;
}

size_t Chronicle::unrecovered() const {
  return std::ranges::count_if(faults, &Recovery::pending, &Fault::recovery);
}

std::string Chronicle::slowest_host(const Fault& fault) const {
  const std::optional<NodeId>& node = fault.stages.slowest;
  return node && node->value < nodes.size() ? nodes[node->value].host.name : "";
}

std::optional<Duration> Chronicle::lost_work() const {
  std::optional<Duration> total = planned_loss;
  for (const Fault& fault : faults) {
    if (fault.lost) total = total.value_or(Duration()) + fault.lost->time;
  }
  return total;
}

std::optional<double> Chronicle::share_of_faults() const {
  Duration total{};
  for (const Fault& fault : faults) total += fault.outage.value_or(Duration());
  if (total == Duration() || last <= begin) return std::nullopt;
  total += lost_work().value_or(Duration()) - planned_loss.value_or(Duration());
  return std::chrono::duration<double>(total) / (last - begin);
}

TimeShares Chronicle::time_shares() const {
  if (last <= begin) return {};
  std::vector<std::pair<Duration, Duration>> spans;
  for (const Fault& fault : faults) {
    const Duration from = fault.time - fault.before_verdict();
    const Duration taken = std::max(fault.recovery.taken, fault.outage.value_or(Duration()));
    spans.emplace_back(from, fault.recovery.pending() ? last : std::min(from + taken, last));
  }
  std::ranges::sort(spans);
  Duration restarting{};
  for (Duration counted_until = begin; const auto& [from, to] : spans) {
    restarting += std::max(to - std::max(from, counted_until), Duration());
    counted_until = std::max(counted_until, to);
  }
  TimeShares shares;
  const auto take = [&](Duration time) {
    const double share =
        std::min(std::chrono::duration<double>(time) / (last - begin), shares.useful);
    shares.useful -= share;
    return share;
  };
  shares.down = take(down);
  shares.restarting = take(restarting);
  shares.redone = take(lost_work().value_or(Duration()));
  return shares;
}

Chronicle read_chronicle(const std::filesystem::path& dir) {
  const std::string doubt = catch_up(dir);
  Chronicle story = Chronicler(dir).read();
  if (story.gap.empty() && !story.end) story.gap = doubt;
  return story;
}

}  // namespace pset::cli
