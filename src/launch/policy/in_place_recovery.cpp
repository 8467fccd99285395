#include "launch/policy/in_place_recovery.hpp"

#include <algorithm>

#include "base/overloaded.hpp"
#include "directory/world_state.hpp"
#include "os/spawn.hpp"

namespace pset::launch {
namespace {

using Kind = Ending::Kind;

constexpr const char* kInMemory =
    "in memory";  // in place of a set's name, which can't have a space
constexpr Ending kKilled{Kind::kSignalled, 0, status_for(SIGKILL)};

// `death` is a RankExited or a RankFailed.
Ending ending_of(const Event& death) {
  if (const auto* failed = std::get_if<RankFailed>(&death)) {
    return {failed->kind, failed->rank, failed->status};
  }
  const auto& exited = std::get<RankExited>(death);
  return {exited.killed ? Kind::kSignalled : Kind::kExited, exited.rank, exited.status};
}

End end_for(const Ending& ending, std::string why) {
  return {std::max(to_exit_status(ending.status), 1), std::move(why)};
}

}  // namespace

End loss_of_rank(std::string_view name, const Ending& ending, bool had_left) {
  return end_for(ending, fmt::format("{} {} after {}", name, ending.describe(),
                                     had_left ? "it had left" : "the job's end"));
}

std::optional<BlockFailure> BlockFailure::before(const Block& block) {
  const Result<BlockFailure> failure = decode<BlockFailure>(block.report);
  return failure && !block.report.empty() ? std::optional(*failure) : std::nullopt;
}

std::string BlockFailure::describe() const {
  const Ending how = Ending::unpack(ending);
  return how.kind == Kind::kUnfinalized ? culprit + " exited without pset_leave or the job's end"
                                        : how.explain(culprit);
}

End BlockFailure::end() const { return end_for(Ending::unpack(ending), describe()); }

InPlaceMachine::InPlaceMachine(uint32_t layout_ranks, const Policy& policy)
    : layout_ranks_(layout_ranks),
      tells_end_(policy.tells_end),
      crashes_(policy.max_crashes),
      idle_crashes_(policy.max_crashes),
      effects_{AskForBlock{}} {}

void InPlaceMachine::learn(Time now, const Change& change, RequestId request) {
  for (const Attached& row : change.attached.rows_on([&](NodeId node) { return node == node_; })) {
    const auto rank = ranks_.find(row.label.rank);
    if (row.label.launch == 0 && rank != ranks_.end() && rank->second.id == ProcessId()) {
      rank->second.id = row.process;
    }
  }
  for (const Departed& departed : change.departed) {
    for (const auto& [number, rank] : ranks_) {
      if (!departed.among({rank.id}).empty()) depart(number, departed.cause);
    }
    // Its pset_leave was under way when we killed it.
    for (const auto& [id, name] : killed_) {
      if (departed.cause != Cause::kLeft || departed.among({id}).empty()) continue;
      effects_.emplace_back(Loss{loss_of_rank(name, kKilled, true)});
    }
    std::erase_if(killed_members_,
                  [&](const auto& one) { return !departed.among({one.first}).empty(); });
  }
  const auto note_value = [&](const std::string& set, int64_t value) {
    if (value == PSET_NO_VALUE || (values_.contains(set) && value <= values_[set])) return;
    values_[set] = value;
    crashes_.note_progress();
  };
  for (const pset::Met& met : change.met) {
    met_on_ = met.set.version;
    if (met.meeting == 1) met_at_ = now;
    note_value(met.set.name, met.value);
  }
  if (change.kept) note_value(change.kept->set.name, change.kept->value);
  if (change.in_memory && change.in_memory->fate == MemoryCheckpoint::Fate::kCommitted)
    note_value(kInMemory, change.in_memory->id.number);
  if (checkpoint_in(change)) ++commits_;
  if (change.flush) learn(*change.flush);
  if (change.note) learn(now, *change.note);
  for (const Outcome& outcome : change.outcomes) {
    if (!outcome.block) continue;
    const Block& block = *outcome.block;
    if (const auto failure = BlockFailure::before(block)) count(block.node, *failure);
    if (outcome.request == request && !job_over_) begin(now, block);
  }
}

// A world that has gone back makes progress long before it is where it was. But the commits of a
// trial don't count, or a world that always crashes at the same step would never end.
void InPlaceMachine::learn(const FlushNote& note) {
  if (std::holds_alternative<Rejection>(note.what)) values_.clear();
  const auto* chosen = std::get_if<ResumeChosen>(&note.what);
  if (!chosen || chosen->is_last_chance) return;
  const auto last = values_.find(kInMemory);
  if (last == values_.end() || (!chosen->list.empty() && chosen->list[0].number >= last->second))
    return;
  values_.clear();
  if (!chosen->list.empty()) values_[kInMemory] = chosen->list[0].number;
}

void InPlaceMachine::learn(Time now, const WorldNote& note) {
  if (std::holds_alternative<RestartAsked>(note.what)) {
    restarted_after_ = met_on_;
    stuck_in_restart_.clear();
  }
  if (!std::holds_alternative<HangSeen>(note.what)) return;
  const Ending hang{Kind::kHung, 0, Ending::kHungStatus};
  count(note.node, {hang.pack(), "", now - met_at_, met_on_});
  if (note.node == node_ && !job_over_)
    effects_.emplace_back(Say{fmt::format("rebuilding {}, since the world hung", note.world.name)});
}

void InPlaceMachine::note_stuck(RankFailed stuck) {
  if (stuck.rank >= ranks_.size() || job_over_) return;
  const auto& [number, rank] = *std::next(ranks_.begin(), stuck.rank);
  stuck.rank = number;
  if (rank.seat && !rank.departure) effects_.emplace_back(stuck);
}

void InPlaceMachine::begin(Time now, const Block& block) {
  node_ = block.node;
  if (failed_start_) return void(failed_start_->given_up_at = now);
  started_ = now;
  finished_ = ousted_ = false;
  evicted_after_.reset();
  crash_.reset();
  was_needed_ = was_needed_ || block.numbers[0].first < layout_ranks_;
  killed_.clear();
  speaks_ = block.numbers[0].first == 0;
  for_each_number(block.numbers, [&](uint32_t number) { ranks_[number] = {}; });
  effects_.emplace_back(StartBlock{expand(block.numbers)});
}

void InPlaceMachine::find_seats(const std::function<std::optional<Seat>(ProcessId)>& seat_of,
                                bool is_set_whole) {
  is_set_whole_ = is_set_whole;
  for (auto& [number, rank] : ranks_) {
    if (rank.id != ProcessId() && !rank.departure) rank.seat = seat_of(rank.id);
    speaks_ = speaks_ || (rank.seat && rank.seat->rank == 0);
  }
}

// After a crash the others are killed once its status is known, or else when the lease is over.
void InPlaceMachine::depart(uint32_t number, Cause cause) {
  ranks_.at(number).departure = cause;
  if (cause != Cause::kLeft && !evicted_after_) evicted_after_ = met_on_;
  if (cause == Cause::kFrozen || cause == Cause::kMissedMeeting) {
    effects_.emplace_back(RankFailed{Kind::kFrozen, number, status_for(SIGKILL)});
  } else if (cause != Cause::kCrashed && cause != Cause::kNeighbour && cause != Cause::kLeft) {
    ousted_ = true;
    effects_.emplace_back(Checked{PSET_STATE_EVICTED});
  }
  judge_death(number);
}

void InPlaceMachine::note_lease_over() {
  if (!std::exchange(ousted_, true)) effects_.emplace_back(Checked{PSET_STATE_EVICTED});
}

void InPlaceMachine::take(Event event) {
  const auto pass_on = [&](const auto& /*any*/) { effects_.emplace_back(std::move(event)); };
  std::visit(Overloaded{
                 [&](const RankExited& exited) { note_death(exited.rank, exited); },
                 [&](const RankFailed& failed) {
                   if (failed.kind == Kind::kStuck) return note_stuck(failed);
                   const bool attached = ranks_.at(failed.rank).id != ProcessId();
                   if (failed.kind == Kind::kServerLost) return pass_on(failed);
                   // The daemon judges the freeze of a member.
                   if (failed.kind != Kind::kFrozen || !attached) note_death(failed.rank, failed);
                 },
                 [&](Confirmed confirmed) {
                   if (!evicted_after_) return pass_on(confirmed);
                   effects_.emplace_back(Checked{PSET_STATE_EVICTED});
                 },
                 [&](JobEnded ended) {
                   job_over_ = true;
                   for (const auto& [number, rank] : ranks_) judge_death(number);
                   for (const auto& [id, name] : killed_members_)
                     effects_.emplace_back(Loss{loss_of_rank(name, kKilled, false)});
                   if (tells_end_ && speaks_ && ended.status != 0) {
                     effects_.emplace_back(Say{ended.message});
                   }
                   ended.in_our_world = ended.in_our_world && !ousted_;
                   ended.by_program = has_attached();
                   effects_.emplace_back(std::move(ended));
                 },
                 [&](RanksGone gone) { gone_ = gone, lacked_file_ = gone.lacked_file; },
                 [&](const Unfit& unfit) { leaving_ = true, pass_on(unfit); },
                 [&](Signalled signalled) {
                   leaving_ |= signalled.asks_to_leave();
                   pass_on(signalled);
                 },
                 pass_on,
             },
             event);
}

std::vector<InPlaceMachine::Effect> InPlaceMachine::take_effects() {
  const auto is_unjudged = [](const auto& rank) { return rank.second.death.has_value(); };
  if (gone_ && (leaving_ || std::ranges::none_of(ranks_, is_unjudged))) {
    effects_.emplace_back(*std::exchange(gone_, std::nullopt));
  }
  return std::exchange(effects_, {});
}

// Killed before the log has put them out, the other ranks would be taken for further crashes.
void InPlaceMachine::note_death(uint32_t number, Event death) {
  Rank& rank = ranks_.at(number);
  rank.has_died = true;
  if (rank.id == ProcessId()) {
    // After the job's end pset_attach fails, which must not stop neighbours that write results.
    if (job_over_ && std::holds_alternative<RankExited>(death)) return;
    const auto* exited = std::get_if<RankExited>(&death);
    if (exited == nullptr || exited->status != 0 || exited->stage < Stage::kInitialized)
      return void(effects_.emplace_back(std::move(death)));
    finished_ = true;
    if (number >= layout_ranks_) return;  // nobody waits for a spare
    effects_.emplace_back(LeaveFor{number});
  }
  if (!rank.death) rank.death = std::move(death);
  judge_death(number);
}

void InPlaceMachine::judge_death(uint32_t number) {
  Rank& rank = ranks_.at(number);
  if (!rank.death || !(rank.departure || job_over_)) return;
  Event death = *std::exchange(rank.death, std::nullopt);
  const Cause cause = rank.departure.value_or(Cause::kLeft);
  if (cause != Cause::kCrashed && cause != Cause::kLeft) return;  // it had been evicted
  const Ending ending = ending_of(death);
  const bool is_clean = ending.kind == Kind::kExited && ending.status == 0;
  if (cause == Cause::kCrashed) {
    if (is_clean) death = RankFailed{Kind::kUnfinalized, number};
    if (!crash_) crash_ = ending_of(death);
    effects_.emplace_back(std::move(death));
  } else if (is_clean) {
    finished_ = true;
  } else if (rank.seat || rank.departure) {
    finished_ = finished_ || rank.departure;
    effects_.emplace_back(Loss{loss_of_rank(name_of(number), ending, rank.departure.has_value())});
  }
}

std::map<size_t, std::string> InPlaceMachine::spare_leavers() {
  std::map<size_t, std::string> names;
  for (size_t position = 0; auto& [number, rank] : ranks_) {
    rank.is_spared = rank.departure == Cause::kLeft;
    if (rank.is_spared) names[position] = name_of(number);
    if (rank.seat && !rank.departure && !rank.has_died) killed_members_[rank.id] = name_of(number);
    ++position;
  }
  return names;
}

std::vector<ProcessId> InPlaceMachine::processes() const {
  std::vector<ProcessId> live;
  for (const auto& [number, rank] : ranks_) {
    if (rank.id != ProcessId() && !rank.departure) live.push_back(rank.id);
  }
  return live;
}

std::vector<uint32_t> InPlaceMachine::ids() const {
  std::vector<uint32_t> ids;
  ids.reserve(ranks_.size());
  for (const auto& [number, rank] : ranks_) ids.push_back(rank.id.value);
  return ids;
}

std::vector<std::optional<ProcessId>> InPlaceMachine::members() const {
  std::vector<std::optional<ProcessId>> members;
  members.reserve(ranks_.size());
  for (const auto& [number, rank] : ranks_)
    members.push_back(rank.seat && !rank.departure ? std::optional(rank.id) : std::nullopt);
  return members;
}

bool InPlaceMachine::has_members() const {
  return std::ranges::any_of(
      ranks_, [](const auto& rank) { return rank.second.seat && !rank.second.departure; });
}

bool InPlaceMachine::has_leavers() const {
  return std::ranges::any_of(ranks_, [](const auto& rank) {
    return rank.second.departure == Cause::kLeft && !rank.second.has_died;
  });
}

void InPlaceMachine::arrive(Time now, const Ending& ending) {
  // Our own kill is never reported, and it may have struck a rank that was just leaving.
  for (const auto& [number, rank] : ranks_) {
    if (rank.id != ProcessId() && !rank.departure) killed_[rank.id] = name_of(number);
    if (rank.departure == Cause::kLeft && !rank.has_died && !rank.is_spared)
      note_death(number, RankFailed{Kind::kSignalled, number, status_for(SIGKILL)});
    if (rank.departure == Cause::kCrashed && !crash_)
      crash_ = {Kind::kSignalled, number, status_for(SIGKILL)};
  }
  if (ending.is_crash() || ending.is_failure()) {
    replace(ending, now - started_);
  } else if (crash_ && ending.kind != Kind::kOutOfTouch) {
    replace(*crash_, now - started_);
  } else if (ending.kind == Kind::kFinished && !finished_ && !has_attached() && !job_over_) {
    // Every rank has exited with 0 before MPI had started, and the next block's would too.
    replace({Kind::kNoInit, ranks_.begin()->first}, now - started_);
  } else if (!finished_ || ending.kind != Kind::kFinished) {
    effects_.emplace_back(AskForBlock{});
  }  // or else the launcher only waits for the job's status
  ranks_.clear();
}

void InPlaceMachine::replace(const Ending& ending, Duration lifetime) {
  const Rank& rank = ranks_.at(ending.rank);
  const Ending in_set{ending.kind, rank.seat ? rank.seat->rank : ending.rank, ending.status};
  const BlockFailure failure{in_set.pack(), name_of(ending.rank), lifetime,
                             evicted_after_.value_or(met_on_)};
  // The program runs elsewhere, so what fails among idle spares is this node's trouble.
  const bool is_idle =
      std::ranges::none_of(ranks_, [](const auto& one) { return one.second.seat.has_value(); }) &&
      (!was_needed_ || is_set_whole_ || met_on_ != Version());
  if (!is_idle) idle_crashes_.note_progress();
  // Until it attaches, a rank has had no word from another node, so no fault there explains it.
  const bool is_final = !ending.is_crash() && rank.id == ProcessId();
  if (is_idle && (is_final || idle_crashes_.note(ending, lifetime))) {
    effects_.emplace_back(Unfit{failure.describe(), failure.end().status});
  } else if (is_final && ending.lacks_program() && lacked_file_) {
    // A script's step gets no such chance, since a spare's run of the script may have skipped it.
    failed_start_ = {failure};
    effects_.emplace_back(AskForBlock{});
  } else if (is_final) {
    speaks_ = true;
    effects_.emplace_back(EndJob{failure.end()});
  } else {
    effects_.emplace_back(Say{"replacing this node's ranks, since " + failure.describe()});
    effects_.emplace_back(AskForBlock{is_idle ? "" : encode(failure)});
  }
}

// A spare has attached, so the program runs elsewhere. Without one it may be missing everywhere.
void InPlaceMachine::await_spare(Time now, Duration limit, bool has_spares) {
  if (!failed_start_ || now < failed_start_->given_up_at) return;
  const BlockFailure& failure = failed_start_->failure;
  if (has_spares || is_set_whole_) {
    effects_.emplace_back(Unfit{failure.describe(), failure.end().status});
  } else if (now >= failed_start_->given_up_at + limit) {
    speaks_ = true;
    effects_.emplace_back(EndJob{failure.end()});
  } else {
    return;
  }
  failed_start_.reset();
}

void InPlaceMachine::count(NodeId node, const BlockFailure& failure) {
  const Ending ending = Ending::unpack(failure.ending);
  // `pset restart` is no crash, and a hang has been counted already. New ranks that hang too count.
  if (ending.kind == Kind::kStuck && failure.met_on == restarted_after_ &&
      stuck_in_restart_.insert(node).second) {
    return;
  }
  const bool same_fault = failure.met_on == counted_after_ && !counted_nodes_.empty();
  if (job_over_ || (same_fault && counted_nodes_.insert(node).second)) return;
  counted_after_ = failure.met_on;
  counted_nodes_ = {node};
  if (!crashes_.note(ending, failure.lifetime)) return;
  job_over_ = true;
  speaks_ = node == node_;
  effects_.emplace_back(EndJob{end_for(ending, crashes_.explain(failure.describe()))});
}

bool InPlaceMachine::has_attached() const {
  return std::ranges::any_of(ranks_,
                             [](const auto& rank) { return rank.second.id != ProcessId(); });
}

std::string InPlaceMachine::name_of(uint32_t number) const {
  return name_rank(number, ranks_.at(number).seat.value_or(Seat()).places,
                   node_.value_or(NodeId()).value);
}

}  // namespace pset::launch
