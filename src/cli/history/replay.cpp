#include "cli/history/replay.hpp"

#include <algorithm>
#include <array>

#include "cli/history/slow_spells.hpp"
#include "cli/words.hpp"
#include "flush/describe.hpp"
#include "keep/machine.hpp"
#include "launch/policy/in_place_recovery.hpp"

namespace pset::cli {
namespace {

constexpr const char* kOperator = "operator";
constexpr const char* kCoordinator = "coordinator";
constexpr Duration kLongestDelay = std::chrono::hours(24);  // so that no log's times overflow

const char* word_for(Cause cause) {
  switch (cause) {
    case Cause::kCrashed:
      return "crashed";
    case Cause::kFrozen:
      return "froze";
    case Cause::kMissing:
      return "did not come back to the restarted daemon";
    case Cause::kNodeSilent:
      return "went silent with the node";
    case Cause::kNodeRetired:
      return "went with the retired node";
    case Cause::kDrained:
      return "made way for a drain";
    case Cause::kLeft:
      return "left";
    case Cause::kRejoined:
      return "left to rejoin";
    case Cause::kNeverCame:
      return "never came";
    case Cause::kNodeDead:
      return "went with the node, which was declared dead";
    case Cause::kNodeRebooted:
      return "went with the node's reboot";
    case Cause::kMissedMeeting:
      return "did not come to a meeting in time";
    case Cause::kNeighbour:
      return "went with a rank of the same node";
  }
  return "departed";
}

std::string explain_attachments(const Change& change) {
  std::vector<uint32_t> ids;
  bool spares = true;
  for (const Attached& attached : change.attached.rows()) {
    ids.push_back(attached.process.value);
    spares = spares && attached.spare;
  }
  std::ranges::sort(ids);
  return fmt::format("{} attached{}", name_processes(to_runs(ids)), spares ? " as spare" : "");
}

// The value of launchers is a code, which has an event of its own.
std::string explain_meeting(const Met& met, bool of_launchers) {
  const std::string value =
      met.value == PSET_NO_VALUE || of_launchers ? "" : fmt::format(" on value {}", met.value);
  return fmt::format("meeting {} of {} held{}", met.meeting, to_text(met.set), value);
}

Event event_for(WorldEnd end) {
  Event event{.kind = EventKind::kWorld,
              .why = fmt::format("the world of {} ended: {}", to_text(end.world), end.why),
              .by = "launchers"};
  if (end.node) event.nodes.set(*end.node);
  event.about = end.world.name;
  event.world = std::move(end);
  return event;
}

// Now and then a list is logged whole, though it has not changed.
bool is_renewal(const Change& change, const View& before) {
  return std::ranges::all_of(change.sets, [&](const SetChange& set) {
    const auto old = before.find(set.set.name);
    return !set.is_first() && (set.whole ? old && old->digest == set.digest : set.splices.empty());
  });
}

const char* evictor_in(const Change& change) {
  const bool told = std::ranges::count(change.departed, Cause::kNodeDead, &Departed::cause) > 0;
  return told ? kOperator : kCoordinator;
}

// Of its first rank.
std::string reason_for(const Move& move, const Reserves& reserves) {
  for (const VacantRanks& vacant : reserves.vacant) {
    if (vacant.set.name != move.set) continue;
    if (std::ranges::count(expand(vacant.ranks), move.ranks[0].first) > 0) {
      return ": " + why_vacant(vacant);
    }
  }
  return "";
}

// For an epoch with no departure and no publish.
const char* explain_unasked(const Change& change, const View& before) {
  if (std::ranges::any_of(change.sets, &SetChange::is_first)) return "formed from the layout";
  return is_renewal(change, before) ? "renewed on request" : "spares filled vacant ranks";
}

const char* asker_of_worlds(const Change& change) {
  return is_by_launchers(change) ? kLauncher : kOperator;
}

const WorldRecord* flushing_world(const FlushNote& note, const Directory& directory) {
  return directory.declares_worlds() ? directory.world(note.world) : &directory.only_world();
}

std::string explain_exits(const std::vector<RankExit>& exits) {
  std::vector<std::string> clauses;
  clauses.reserve(exits.size());
  for (const RankExit& exit : exits) {
    clauses.push_back(fmt::format("rank {} exited with status {}{}", exit.label.rank, exit.status,
                                  exit.stopped_by != 0 ? " when it was told to stop" : ""));
  }
  return list_some(clauses, "; ");
}

}  // namespace

const char* to_text(EventKind kind) {
  constexpr std::array kWords{"begin",    "version", "departure", "attach",   "meeting",
                              "election", "roster",  "control",   "value",    "end",
                              "world",    "exit",    "loss",      "progress", "speed"};
  return kWords.at(static_cast<size_t>(kind));
}

std::string to_text(const SetChange& change) {
  return change.deleted ? change.set.name + " deleted" : to_text(change.set);
}

bool is_fault(Cause cause) {
  return cause == Cause::kCrashed || cause == Cause::kFrozen || cause == Cause::kNeverCame ||
         cause == Cause::kMissedMeeting || cause == Cause::kMissing || is_node_fault(cause);
}

bool is_node_fault(Cause cause) {
  return cause == Cause::kNodeSilent || cause == Cause::kNodeDead || cause == Cause::kNodeRebooted;
}

void Replay::run(const std::function<void(const Event&)>& visit) {
  std::pair<ProcessId, std::optional<NodeId>> ended_by;
  for (auto next = log_.after(Index()); next; next = log_.after(next->index)) {
    const Index index = next->index;
    const EntryPointer& entry = next->entry;
    Duration time = entry->time;
    const auto tell = [&](std::vector<Event> events, const Change* change) {
      for (Event& event : events) {
        event.time = time;
        event.index = index;
        event.change = change;
        if (change != nullptr && event.by != kCoordinator) event.origin = origin_of(*change);
        visit(event);
      }
    };
    for (const RepairStages& repair : decode_stages(entry->stages)) repairs_[repair.epoch] = repair;
    tell(apply_to_roster(*entry), nullptr);
    bool follows_worlds_end = false;  // that its launchers gave, in the change before
    for (Change& change : JobLog::batch_of(*entry).changes) {
      // A conclusion is told as the deed of whoever ended the job.
      if (change.end) ended_by = {change.author, change.origin};
      if (change.end)
        is_ended_by_launcher_ =
            follows_worlds_end || is_by_launchers(change) || change.end->when_deserted;
      follows_worlds_end = is_by_launchers(change);
      if (conclusion_in(change)) std::tie(change.author, change.origin) = ended_by;
      time =
          entry->time + std::clamp<Duration>(change.delay.value_or(Duration()), {}, kLongestDelay);
      note_leases(index, time, change);
      before_ = change.sets.empty() ? View() : directory_.view();
      must(directory_.apply(index, entry->time, change));
      for (WorldEnd& end : worlds_.advance(time, change, directory_)) {
        tell({event_for(std::move(end))}, nullptr);
      }
      tell(explain(change), &change);
    }
  }
}

void Replay::note_leases(Index index, Duration time, const Change& change) {
  if (change.ousted) lease_ends_[index] = time + change.ousted->lease_left;
  if (!change.leases_over) return;
  const auto first = lease_ends_.upper_bound(std::exchange(leases_over_at_, index));
  for (auto wait = first; wait != lease_ends_.end(); ++wait)
    wait->second = std::min(wait->second, time);
}

std::optional<NodeId> Replay::coordinator() const {
  if (term_ == Term()) return std::nullopt;
  // Logs of formats 1 to 3 had room in a term for only so many seats.
  constexpr uint32_t kFormerMaxNodes = 1U << 16;
  const NodeId seat(term_.value % kMaxNodes);
  return seat.value < roster_.seats() ? seat : NodeId(seat.value % kFormerMaxNodes);
}

void Replay::require_name(const std::string& name) const {
  if (directory_.view().last_version(name) != Version() || directory_.world(name) != nullptr)
    return;
  if (lacks_entries())
    throw Failure(PSET_SYSTEM_ERROR, "no set {:?} comes before the damage or the gap", name);
  std::vector<std::string> known;
  for (const SetPointer& set : directory_.view().sets()) known.push_back(set->id.name);
  for (const auto& [world, record] : directory_.worlds()) known.push_back(world);
  const Failure unknown = unknown_name("set", name, known);
  if (gap().empty()) throw Failure(unknown);
  throw Failure(PSET_SYSTEM_ERROR, "{}; it has {}", gap(), unknown.what());
}

SetPointer Replay::history(const SetName& set) {
  require_name(set.name);
  return must(directory_.history(
      set, [this](Index index) -> Result<Batch> { return JobLog::batch_of(*log_.entry(index)); }));
}

Bitmap Replay::nodes_of(const Runs& processes) const {
  Bitmap nodes;
  for (const uint32_t id : expand(processes)) {
    if (const auto record = directory_.process(ProcessId(id))) nodes.set(record->node);
  }
  return nodes;
}

std::vector<std::string> Replay::hosts_of(const Bitmap& nodes) const {
  std::vector<std::string> hosts;
  nodes.for_each([&](NodeId node) {
    if (node.value < roster_.seats()) hosts.push_back(host_of(node));
  });
  return hosts;
}

std::optional<NodeId> Replay::origin_of(const Change& change) const {
  const std::optional<ProcessRecord> author = directory_.process(change.author);
  return author ? author->node : change.origin;
}

std::string Replay::author_of(const Change& change) const {
  if (is_launcher(directory_, change.author)) return kLauncher;
  if (is_ended_by_launcher_ && (change.end || conclusion_in(change))) return kLauncher;
  if (change.author != ProcessId()) return fmt::format("process {}", change.author.value);
  if (!change.kept) return kOperator;
  return worlds_.has(change.kept->set.name) ? "rank" : "observer";
}

bool Replay::renews_world(const Change& change) const {
  return is_renewal(change, before_) && std::ranges::any_of(change.sets, [&](const SetChange& set) {
           return worlds_.has(set.set.name);
         });
}

Bitmap Replay::nodes_leaving(const Change& change) const {
  Bitmap nodes;
  for (const Departed& departed : change.departed) nodes.merge(nodes_of(departed.processes));
  return nodes;
}

std::vector<Move> Replay::moves_in(const Event& event) const {
  if (event.kind != EventKind::kVersion) return {};
  return moves_of(*event.change, before_, directory_);
}

std::string Replay::headline(const Event& event) const {
  if (event.nodes.empty()) return event.why;
  return fmt::format("{}: {}", list_some(hosts_of(event.nodes)), event.why);
}

std::vector<std::string> Replay::effects(const Event& event) const {
  std::vector<std::string> clauses;
  std::optional<Reserves> reserves;  // a survey reads every process
  for (const Move& move : moves_in(event)) {
    std::string& clause = clauses.emplace_back(name_ranks(move.set, move.ranks));
    if (move.to) {
      clause += move.from ? " moved from " + host_of(*move.from) : " went";
      clause += " to " + host_of(*move.to);
      continue;
    }
    if (move.from) clause += " on " + host_of(*move.from);
    clause += move.dropped ? " dropped out" : " fell vacant";
    if (move.dropped) continue;
    if (!reserves) reserves = survey_reserves(directory_, event.time);
    clause += reason_for(move, *reserves);
  }
  return clauses;
}

std::vector<Event> Replay::apply_to_roster(const Entry& entry) {
  const Roster before = roster_;
  if (entry.roster) roster_ = roster_.changed(*entry.roster);
  if (entry.genesis) {
    job_ = entry.genesis->job;
    return {
        {.kind = EventKind::kBegin,
         .why = fmt::format("job {} began on {}", to_text(job_), counted(roster_.seats(), "node")),
         .by = kOperator}};
  }
  std::vector<Event> events;
  if (std::exchange(term_, entry.term) != entry.term) {
    events.push_back({.kind = EventKind::kElection,
                      .why = fmt::format("node {} became the coordinator", coordinator()->value),
                      .by = "daemons"});
    events.back().nodes.set(coordinator().value_or(NodeId()));
  }
  if (!entry.roster) return events;
  Bitmap restarted;
  for (const Admission& admission : entry.roster->admitted) restarted.set(admission.node);
  Bitmap retired;
  for (const NodeId node : entry.roster->retired) {
    if (!before.is_retired(node)) retired.set(node);
  }
  const auto note = [&](const Bitmap& nodes, const char* what, const char* by) {
    if (nodes.empty()) return;
    events.push_back(
        {.kind = EventKind::kRoster, .why = name_nodes(nodes) + what, .by = by, .nodes = nodes});
  };
  note(roster_.voters() - before.voters(), " joined", kCoordinator);
  note(retired, " retired", kOperator);
  note(entry.roster->expired, " retired after a long silence, and may join again", kCoordinator);
  note(restarted, " admitted after a new start", kCoordinator);
  if (!restarted.empty()) events.back().is_restart = true;
  note(entry.roster->absent, " marked absent", kCoordinator);
  note(entry.roster->returned, " no longer absent", kCoordinator);
  return events;
}

std::vector<Event> Replay::explain(const Change& change) const {
  std::vector<Event> events;
  const auto note = [&](EventKind kind, std::string why, std::string by, Bitmap nodes = {}) {
    events.push_back(
        {.kind = kind, .why = std::move(why), .by = std::move(by), .nodes = std::move(nodes)});
  };
  const auto note_about = [&](const std::string& world, auto... words) {
    note(std::move(words)...);
    events.back().about = world;
  };
  if (!change.attached.empty()) note(EventKind::kAttach, explain_attachments(change), kCoordinator);
  for (const Outcome& outcome : change.outcomes) {
    const auto failure =
        outcome.block ? launch::BlockFailure::before(*outcome.block) : std::nullopt;
    if (!failure) continue;
    note(EventKind::kControl, "its ranks started anew, since " + failure->describe(), kLauncher);
    events.back().nodes.set(outcome.block->node);
  }
  if (change.skip) {
    note(EventKind::kControl, "commits may have been lost, so version numbers skip ahead",
         kCoordinator);
  }
  if (change.hold) {
    note(EventKind::kControl, change.hold->held ? "evictions held" : "evictions resumed",
         kOperator);
  }
  for (const NodesFenced& fenced : change.fenced) {
    const char* what = fenced.how == NodesFenced::How::kDone ? " fenced"
                       : fenced.how == NodesFenced::How::kBegun
                           ? " to be fenced"
                           : " needs no fence, since its old ranks are gone";
    note(EventKind::kControl, name_nodes(fenced.nodes) + what, kLauncher, fenced.nodes);
  }
  if (const std::optional<Drain>& drain = change.drain) {
    const std::string what =
        name_nodes(drain->nodes()) + (drain->drained ? " drained" : " undrained");
    if (drain->reason.empty()) {
      note(EventKind::kControl, what, kOperator, drain->nodes());
    } else {
      note(EventKind::kControl, what + ", since " + drain->reason,
           drain->drained ? kLauncher : kCoordinator, drain->nodes());
    }
  }
  if (const std::optional<WorldSwapped>& swap = change.swapped) {
    note_about(
        swap->world, EventKind::kControl,
        fmt::format("{} moves off node {}, since {}", swap->world, swap->node.value, swap->reason),
        kLauncher);
    events.back().nodes.set(swap->node);
  }
  if (std::string why = change.note ? explain_note(*change.note) : "";
      change.note && !why.empty()) {
    const bool is_hang = std::holds_alternative<HangSeen>(change.note->what);
    note_about(change.note->world.name, EventKind::kControl, std::move(why),
               is_hang ? kLauncher : kOperator);
  }
  if (const Slowness* slowness = slowness_in(change)) {
    const bool is_slow = slowness->cause != Slowness::Cause::kNone;
    note_about(change.note->world.name, EventKind::kSpeed,
               fmt::format("node {} is {}slow in {}{}", change.note->node.value,
                           is_slow ? "" : "no longer ", to_text(change.note->world),
                           is_slow ? ": " + slowness->describe() : ""),
               kLauncher);
    events.back().nodes.set(change.note->node);
  }
  if (change.note && is_first_progress(*change.note))
    note_about(change.note->world.name, EventKind::kProgress,
               to_text(change.note->world) + " made its first progress", "launchers");
  if (!change.sets.empty()) {
    events.push_back(explain_versions(change));
  } else if (!change.departed.empty()) {
    note(EventKind::kDeparture, explain_departures(change), evictor_in(change),
         nodes_leaving(change));
  }
  // A world can end before it has a set, and in the change that evicts some processes.
  if (change.sets.empty() || !change.departed.empty()) {
    for (const EndWorld& ended : change.worlds_ended)
      note_about(ended.world.name, EventKind::kControl, explain_worlds({.worlds_ended = {ended}}),
                 asker_of_worlds(change));
  }
  if (const std::optional<Keep>& kept = change.kept) {
    const char* deed = worlds_.has(kept->set.name) ? "committed checkpoint" : "kept the value";
    note_about(kept->set.name, EventKind::kValue,
               fmt::format("{} {} {}", to_text(kept->set), deed, kept->value), author_of(change));
  }
  if (const std::optional<MemoryCheckpoint>& checkpoint = change.in_memory) {
    const bool routine = checkpoint->fate == MemoryCheckpoint::Fate::kCommitted;
    note_about(checkpoint->world.name, routine ? EventKind::kValue : EventKind::kWorld,
               keep::describe(*checkpoint), kLauncher);
  }
  if (const WorldRecord* world =
          change.flush ? flushing_world(*change.flush, directory_) : nullptr) {
    if (std::string why = flush::describe(*change.flush, world->flush); !why.empty()) {
      if (directory_.declares_worlds()) why = fmt::format("{}: {}", world->name(), why);
      note_about(world->name(), EventKind::kControl, std::move(why), kLauncher);
    }
  }
  for (const Met& met : change.met) {
    note(EventKind::kMeeting, explain_meeting(met, worlds_.has(met.set.name)), "members");
  }
  const StatusChange status = change.status.value_or(StatusChange());
  if (!status.exits.empty()) note(EventKind::kExit, explain_exits(status.exits), kCoordinator);
  if (status.stake && status.stake->only_flushes) {
    note(EventKind::kValue,
         fmt::format("node {} has its results, and only flushes", status.stake->node.value),
         kLauncher);
  }
  if (status.loss) note(EventKind::kLoss, status.loss->reason, kCoordinator);
  if (status.provisional && !status.conclusion)
    note(EventKind::kExit, "the job was ended, and waits for its processes", author_of(change));
  if (const std::optional<End> end = conclusion_in(change)) {
    for (const auto& [name, world] : directory_.worlds()) {
      if (!world.flush.owes()) continue;
      note_about(
          name, EventKind::kLoss,
          fmt::format("{}: {}", name,
                      flush::describe_loss(world.flush,
                                           "the job got its status before a flush had succeeded")),
          kCoordinator);
    }
    note(EventKind::kEnd, fmt::format("the job ended with status {}: {}", end->status, end->reason),
         author_of(change));
  }
  return events;
}

Event Replay::explain_versions(const Change& change) const {
  Event event{.kind = EventKind::kVersion, .by = kCoordinator};
  if (!change.departed.empty()) {
    event.why = explain_departures(change);
    event.by = evictor_in(change);
    event.nodes = nodes_leaving(change);
  } else if (std::string why = explain_worlds(change); !why.empty()) {
    event.why = std::move(why);
    event.by = asker_of_worlds(change);
  } else if (change.swapped) {
    event.why = fmt::format("swapped node {} for spares", change.swapped->node.value);
  } else if (change.drain) {
    event.why = "the drain of " + name_nodes(change.drain->nodes()) + " changed";
  } else if (!change.outcomes.empty() && change.attached.empty()) {
    event.why = "published";
    event.by = author_of(change);
  } else {
    event.why =
        renews_world(change) ? "renewed, to end its MPI world" : explain_unasked(change, before_);
    if (change.author != ProcessId()) event.by = author_of(change);
  }
  return event;
}

std::string Replay::explain_departures(const Change& change) const {
  std::vector<std::string> causes;
  for (const Departed& departed : change.departed) {
    const Bitmap nodes = nodes_of(departed.processes);
    causes.push_back(fmt::format("{}{} {}", name_processes(departed.processes),
                                 nodes.empty() ? "" : " on " + name_nodes(nodes),
                                 word_for(departed.cause)));
  }
  return fmt::format("{}", fmt::join(causes, "; "));
}

}  // namespace pset::cli
