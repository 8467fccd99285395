#include "cli/chronicle.hpp"

#include <algorithm>

#include "cli/replay.hpp"

namespace pset::cli {
namespace {

class Chronicler {
 public:
  explicit Chronicler(const std::filesystem::path& dir) : replay_(dir) {}

  Chronicle read() && {
    replay_.run([this](const Event& event) { note(event); });
    if (replay_.job() == JobId()) throw Failure(PSET_NOT_YET, "the log holds no job yet");
    story_.job = replay_.job();
    story_.end = replay_.directory().ended();
    story_.spares_left = replay_.directory().spare_count();
    story_.coordinator = replay_.coordinator();
    close_nodes();
    return std::move(story_);
  }

 private:
  void note(const Event& event) {
    if (event.kind == EventKind::kBegin) story_.begin = event.time;
    story_.last = std::max(story_.last, event.time);
    story_.nodes.resize(replay_.roster().seats());
    switch (event.kind) {
      case EventKind::kVersion:
        note_versions(event);
        return note_faults(event);
      case EventKind::kDeparture:
        return note_faults(event);
      case EventKind::kAttach:
        story_.attached += event.change->attached.size();
        for (const Cohort& cohort : event.change->attached.cohorts()) used_.set(cohort.node);
        return;
      case EventKind::kMeeting:
        return note_meeting(event);
      default:
        story_.milestones.push_back({event.time, event.why});
    }
  }

  void note_versions(const Event& event) {
    for (const SetChange& change : event.change->sets) {
      SetStory& set = story_.sets[change.set.name];
      const SetPointer current = replay_.directory().view().find(change.set.name);
      set.deleted = !current;
      if (!current) continue;
      set.times.push_back(event.time);
      set.size = current->members.size();
      set.vacancies = current->members.vacancies();
      ++story_.versions;
    }
  }

  void note_faults(const Event& event) {
    Fault fault{.time = event.time, .what = event.why};
    for (const Departed& departed : event.change->departed) {
      if (!is_fault(departed.cause)) continue;
      fault.processes += length(departed.processes);
      for (const uint32_t id : expand(departed.processes))
        blame_node(ProcessId(id), departed.cause);
    }
    if (fault.processes == 0) return;
    for (const SetChange& change : event.change->sets) {
      fault.versions.push_back(to_text(change));
      unmet_[change.set.name].push_back(story_.faults.size());
    }
    story_.faults.push_back(std::move(fault));
  }

  void blame_node(ProcessId process, Cause cause) {
    const std::optional<ProcessRecord> record = replay_.directory().process(process);
    if (!record || record->node.value >= story_.nodes.size()) return;
    ++story_.nodes[record->node.value].faults;
    raise(record->node, is_node_fault(cause) ? NodeState::kSilent : NodeState::kProcessFault);
  }

  void note_meeting(const Event& event) {
    ++story_.meetings;
    for (const Met& met : event.change->met) {
      for (const size_t number : std::exchange(unmet_[met.set.name], {})) {
        Fault& fault = story_.faults[number];
        // The two times may be of different coordinators' clocks.
        if (!fault.recovery) fault.recovery = std::max(event.time - fault.time, Duration::zero());
      }
    }
  }

  void close_nodes() {
    for (NodeId node; node.value < story_.nodes.size(); node = node.next()) {
      story_.nodes[node.value].host = replay_.roster().host(node);
      if (!used_.test(node)) raise(node, NodeState::kIdle);
      if (replay_.directory().drained().test(node)) raise(node, NodeState::kDrained);
      if (!replay_.roster().voters().test(node)) raise(node, NodeState::kRetired);
    }
  }

  void raise(NodeId node, NodeState state) {
    NodeState& held = story_.nodes[node.value].state;
    held = std::max(held, state);
  }

  Replay replay_;
  Chronicle story_;
  Bitmap used_;                                       // nodes that have had a process
  std::map<std::string, std::vector<size_t>> unmet_;  // by set: faults since its last meeting
};

}  // namespace

std::vector<Duration> Chronicle::recoveries() const {
  std::vector<Duration> times;
  for (const Fault& fault : faults) {
    if (fault.recovery) times.push_back(*fault.recovery);
  }
  std::ranges::sort(times);
  return times;
}

Chronicle read_chronicle(const std::filesystem::path& dir) { return Chronicler(dir).read(); }

}  // namespace pset::cli
