#include "simulation.hpp"

#include <list>
#include <random>

#include "base/overloaded.hpp"
#include "fake_work.hpp"
#include "flush/flusher.hpp"
#include "flush/rescuer.hpp"
#include "flush/resumer.hpp"

namespace pset::flush {
namespace {

constexpr uint32_t kRanks = 3;  // one on each node, whose buddy is the next
constexpr int kStormTurns = 1500;
constexpr int kCalmTurns = 3000;
constexpr uint32_t kKillTurns = 400;
constexpr Duration kLimit = std::chrono::seconds(20);
constexpr Duration kTurn = std::chrono::milliseconds(200);

struct Violation {
  std::string what;
};

class Simulation {
 public:
  Simulation(uint64_t seed, Tally& tally) : dice_(seed), tally_(tally) {
    options_ = {.every = std::chrono::seconds(draw(2) * 5),
                .limit = kLimit,
                .terms = {2, 1 + draw(kRanks), UINT32_MAX}};
    begin_job();
  }

  void run() {
    for (int turn = 0; turn < kStormTurns; ++turn) {
      if (draw(60) == 0) strike();
      take_turn();
    }
    is_calm_ = true;
    is_full_ = false;
    for (Node& node : nodes_) node.paused_turns = 0;
    const uint64_t flushes = tally_.flushes;
    for (int turn = 0; tally_.flushes < flushes + 2; ++turn) {
      require(turn < kCalmTurns, "flushes no more after the faults");
      take_turn();
    }
  }

 private:
  using Running = std::unique_ptr<SteppedTask>;
  struct Node {
    Flusher flusher;
    std::optional<Resumer> resumer;
    Running flushing;
    Running reading;
    std::set<std::pair<CheckpointId, uint32_t>> parts;
    Facts facts;
    std::optional<Lineage> read;  // by its last Restore
    bool has_started = false;
    int paused_turns = 0;
    bool is_leaving = false;
    bool has_left = false;
  };
  // How the job is ending. With kHung some rank never goes, and SIGKILL comes in the end.
  enum class Ending : uint8_t { kNone, kHung, kSignalled, kLogged };

  uint32_t draw(uint32_t bound) { return dice_() % bound; }
  bool is_unlucky(uint32_t one_in) { return !is_calm_ && draw(one_in) == 0; }
  static void require(bool holds, const char* otherwise) {
    if (!holds) throw Violation{otherwise};
  }

  // ---- Jobs, worlds and faults ----

  void freeze(Running& task) {
    if (task) frozen_.emplace_back(job_, std::move(task));
  }

  Node fresh_node() { return {{options_, fmt::format("w{}", ++names_)}}; }

  void begin_job() {
    for (Node& node : nodes_) {
      freeze(node.flushing);
      freeze(node.reading);
    }
    ++job_;
    nodes_.clear();
    for (uint32_t rank = 0; rank < kRanks; ++rank) nodes_.push_back(fresh_node());
    log_ = {};
    notes_.clear();
    memory_.reset();
    bytes_.clear();
    world_ = {};
    ending_ = Ending::kNone;
    has_excuse_ = is_full_;
    begin_world(false);
  }

  void begin_world(bool is_last_chance) {
    world_ = world_.next();
    for (uint32_t rank = 0; rank < kRanks; ++rank) {
      Node& node = nodes_[rank];
      freeze(node.reading);
      node.resumer.reset();
      node.read.reset();
      node.has_started = memory_.has_value();
      memory_ ? spread(*memory_)
              : void(node.resumer.emplace(options_, Start{world_, kRanks, {rank}, is_last_chance}));
    }
  }

  void spread(CheckpointId id) {
    for (uint32_t rank = 0; rank < kRanks; ++rank) {
      nodes_[rank].parts.emplace(id, rank);
      nodes_[(rank + 1) % kRanks].parts.emplace(id, rank);
    }
  }

  void lose(Node& node) {
    freeze(node.flushing);
    freeze(node.reading);
    node = fresh_node();
  }

  void strike() {
    const uint32_t rank = draw(kRanks);
    const uint32_t fault = draw(14);
    has_excuse_ = has_excuse_ || fault == 2 || (fault >= 6 && fault <= 8);
    switch (fault) {
      case 12:
      case 13:
        return lose_majority(rank);
      case 9:
      case 10:
      case 11:
        return end_job();
      case 0:
      case 1:
        return begin_job();
      case 2:
        lose(nodes_[(rank + 1) % kRanks]);
        memory_.reset();
        [[fallthrough]];
      case 3:
        lose(nodes_[rank]);
        return begin_world(false);
      case 4:
        if (log_.can_go_back()) memory_.reset();
        return begin_world(true);
      case 5:
        return reject();
      case 6:
        return void(is_full_ = !is_full_ && draw(2) == 0);
      case 7:
        return void(nodes_[rank].paused_turns = static_cast<int>(draw(100)));
      default:
        return freeze(nodes_[rank].flushing);  // it hangs, as far as its launcher can tell
    }
  }

  // All launchers are told to leave. Whatever flush is open, and although the folder may be full
  // for a while, the disk must then get the last commit and the last rejection.
  void end_job() {
    if (has_excuse_) return;
    is_calm_ = true;
    const uint32_t full_turns = draw(2) * draw(kLimit / kTurn / 2);
    const uint32_t last_seal = draw(20);
    ending_ = static_cast<Ending>(1 + draw(3));
    for (Node& node : nodes_) {
      freeze(node.reading);
      node.resumer.reset();
    }
    for (uint32_t turn = 0; !std::ranges::all_of(nodes_, &Node::has_left); ++turn) {
      if (ending_ == Ending::kHung && turn == kKillTurns) break;
      require(turn < kCalmTurns, "a launcher never leaves");
      is_full_ = turn < full_turns;
      are_ranks_gone_ = turn >= last_seal;
      for (Node& node : nodes_) node.is_leaving = are_ranks_gone_ && ending_ != Ending::kHung;
      take_turn();
    }
    require(!log_.loss(), "ends without the last commit or rejection on disk");
    ++tally_.endings;
    is_calm_ = is_full_ = are_ranks_gone_ = false;
    begin_job();
  }

  // The nodes write a rescue folder, and one of them may be lost. Then the job is killed, and the
  // next must go on from the last commit. Or the job goes on, and what they have written is
  // outdated.
  void lose_majority(uint32_t lost) {
    const bool goes_on = draw(2) == 0;
    const bool is_lost = draw(2) == 0;
    const auto is_ours = [&](const auto& task) { return task.first == job_; };
    // A writer that wakes late may take the folder for an outdated one.
    const bool is_sure = !has_excuse_ && std::ranges::none_of(frozen_, is_ours) && log_.unflushed &&
                         !log_.is_rejecting;
    for (uint32_t rank = 0; rank < kRanks; ++rank) {
      if (is_lost && rank == lost) continue;
      Node& node = nodes_[rank];
      const Facts facts = is_sure || node.facts.job.empty() ? facts_for(rank) : node.facts;
      Rescuer rescuer(options_, fmt::format("r{}", ++names_));
      Running task;
      for (Duration outage{}; outage == Duration() || rescuer.is_at_work(); outage += kTurn) {
        if (!is_sure && draw(100) == 0) break;
        Launcher launcher = launcher_of(node, rank);
        launcher.is_in_danger = true;
        carry_out(rescuer.step(outage, facts, launcher), node, task);
        advance(task, rescuer, node);
      }
      freeze(task);
    }
    if (goes_on) return;
    if (is_sure && log_.unflushed) rescued_ = bytes_.at(log_.unflushed->id);
    begin_job();
  }

  void reject() {
    const int64_t from = log_.current.value_or(0) - draw(4);
    const FlushNote note{
        .what = Rejection{
            .world = world_, .from = from, .starts_over = draw(4) == 0, .is_flushed = true}};
    if (!log_.check(note)) return;
    ++tally_.rejections;
    log_.apply(note, world_);
    if (memory_ && memory_->number >= from) memory_.reset();
    // From now on the disk may lack what is rejected, though it need not until the world resumes.
    std::erase_if(reported_, [&](const auto& one) { return one.first >= from; });
    // A start over gives up the earlier ones too, which were pruned long ago.
    if (std::ranges::none_of(log_.list, [&](const Flushed& one) { return one.number < from; }))
      reported_.clear();
    rejected_from_ = std::min(rejected_from_, from);
    begin_world(false);
  }

  void commit() {
    const CheckpointId id{world_, log_.current.value_or(0) + 1};
    lineage_ += fmt::format("{}.", ++names_);
    bytes_[id] = lineage_;
    computed_.insert(lineage_);
    memory_ = id;
    spread(id);
    log_.note_commit({id, kRanks});
  }

  // ---- The log ----

  void deliver(const FlushNote& note) {
    const auto* chosen = std::get_if<ResumeChosen>(&note.what);
    const bool resumes = std::holds_alternative<Resumed>(note.what);
    if (!log_.check(note) || (chosen && chosen->world != world_) ||
        (resumes && log_.resume && log_.resume->chosen.world != world_)) {
      return;
    }
    const bool is_of_rejection = log_.open && log_.open->is_of_rejection();
    log_.apply(note, world_);
    if (std::holds_alternative<FlushCommitted>(note.what) && is_of_rejection) {
      const Result<Findings> index = SteppedTask(files_, read_newest_index).finish();
      for (const Flushed& one : index.value_or(Findings()).list)
        require(one.number < log_.rejection.value_or(Rejection()).from,
                "lists one that was rejected");
    } else if (std::holds_alternative<FlushCommitted>(note.what)) {
      ++tally_.flushes;
      reported_.emplace_back(log_.flushed.number, bytes_.at(log_.flushed));
    }
    if (resumes) note_resume();
    check_folder();
  }

  void note_resume() {
    ++tally_.resumes;
    lineage_ = nodes_[0].read.value_or("");
    for (const Node& node : nodes_)
      require(node.read == lineage_, "ranks start from different checkpoints");
    require(!log_.current || *log_.current < rejected_from_ || !log_.rejection,
            "resumes from one that was rejected");
    rejected_from_ = INT64_MAX;
    if (const std::optional<Lineage> rescued = std::exchange(rescued_, std::nullopt)) {
      require(lineage_ == rescued || log_.trial, "resumes from before one that was rescued");
      ++tally_.rescues;
    }
    if (log_.trial) {
      ++tally_.trials;
      std::erase_if(reported_, [&](const auto& one) { return !lineage_.starts_with(one.second); });
    }
    require(reported_.empty() || lineage_.starts_with(reported_.back().second),
            "resumes from before one that was reported as flushed");
    // A trial's index still lists its suspect, and so do those that follow until it is passed.
    if (log_.trial) return;
    std::erase_if(computed_, [&](const Lineage& one) { return !lineage_.starts_with(one); });
  }

  // As a new job would read it, if this one died now.
  void check_folder() {
    if (files_ == checked_ && reported_.size() == checked_reports_) return;
    checked_ = files_;
    checked_reports_ = reported_.size();
    const Result<Findings> index = SteppedTask(files_, read_newest_index).finish();
    require(index || index.error().status == PSET_NOT_FOUND, "the index can't be read");
    Lineage found;
    for (const Flushed& one : index.value_or(Findings()).list) {
      std::set<Lineage> bytes;
      for (uint32_t rank = 0; rank < kRanks; ++rank) {
        const Result<Findings> read =
            SteppedTask(files_, [&](Disk& disk) { return read_rank(disk, one, rank); }).finish();
        require(read.has_value(), "the newest index lists one that is not whole");
        bytes.insert(read->checksum);
      }
      require(bytes.size() == 1, "a checkpoint is a mixture");
      if (found.empty()) found = *bytes.begin();
    }
    require(found.empty() || computed_.contains(found), "resumes from one that was given up");
    require(reported_.empty() || found.starts_with(reported_.back().second),
            "loses one that was reported as flushed");
  }

  // ---- Nodes ----

  void carry_out(const std::vector<Effect>& effects, Node& node, Running& task) {
    for (const Effect& effect : effects) {
      std::visit(
          Overloaded{[&](Submit submit) {
                       submit.note.node = node.facts.self;
                       if (!is_unlucky(10)) notes_.push_back(std::move(submit.note));
                     },
                     [&](const StartTask& start) {
                       freeze(task);
                       task = std::make_unique<SteppedTask>(
                           files_, work_for(start.task, node.facts.log, bytes_));
                     },
                     [&](StopTask) { freeze(task); }, [&](StartRanks) { node.has_started = true; },
                     [&](const EndJob& job) { throw Violation{"ends the job: " + job.end.reason}; },
                     [](const auto& /*words*/) {}},
          effect);
    }
  }

  template <class Machine>
  void advance(Running& task, Machine& machine, Node& node) {
    for (uint32_t count = draw(6); task && count > 0; --count) {
      machine.progressed();
      const std::optional<Result<Findings>> outcome = task->step(is_full_ && draw(2) == 0);
      check_folder();
      if (!outcome) continue;
      if (*outcome && (*outcome)->run == kRead) node.read = (*outcome)->checksum;
      machine.finished(*outcome);
      task.reset();
    }
  }

  [[nodiscard]] Facts facts_for(uint32_t rank) const {
    Facts facts{.self = NodeId(rank),
                .job = fmt::format("job {}", job_),
                .world = world_,
                .does_world_run = true,
                .has_job_ended = ending_ == Ending::kLogged,
                .log = log_.excerpt_for(NodeId(rank)),
                .committed = bytes_.empty() ? CheckpointId() : bytes_.rbegin()->first};
    for (uint32_t other = 0; other < kRanks; ++other) {
      if (nodes_[other].paused_turns == 0 && !nodes_[other].has_left)
        facts.answering.set(NodeId(other));
    }
    return facts;
  }

  [[nodiscard]] Launcher launcher_of(const Node& node, uint32_t rank) const {
    const auto ranks_of = [&node](CheckpointId id) {
      std::vector<uint32_t> ranks;
      for (uint32_t held = 0; held < kRanks; ++held) {
        if (node.parts.contains({id, held})) ranks.push_back(held);
      }
      return ranks;
    };
    const auto checkpoints = [&node] {
      std::set<CheckpointId> ids;
      for (const auto& [id, held] : node.parts) ids.insert(id);
      return ids;
    };
    return {ranks_of,
            {rank},
            ending_ != Ending::kNone,
            node.is_leaving,
            node.resumer && node.resumer->needs_flush(),
            checkpoints};
  }

  void serve(Node& node, uint32_t rank) {
    if (node.has_left) return;
    if (node.paused_turns > 0) return void(--node.paused_turns);
    const Duration now = node.facts.now + kTurn;
    if (node.facts.job.empty() || !is_unlucky(4)) node.facts = facts_for(rank);
    node.facts.now = now;
    carry_out(node.flusher.step(node.facts, launcher_of(node, rank)), node, node.flushing);
    node.has_left = node.is_leaving && !node.flusher.must_stay();
    advance(node.flushing, node.flusher, node);
    if (!node.resumer) return;
    Resumer& resumer = *node.resumer;
    carry_out(resumer.step(node.facts), node, node.reading);
    advance(node.reading, resumer, node);
  }

  void take_turn() {
    if (std::ranges::all_of(nodes_, &Node::has_started) && !are_ranks_gone_ && draw(8) == 0)
      commit();
    for (uint32_t rank = 0; rank < kRanks; ++rank) serve(nodes_[rank], rank);
    for (const FlushNote& note : std::exchange(notes_, {}))
      is_unlucky(3) ? notes_.push_back(note) : deliver(note);
    if (frozen_.empty() || draw(25) != 0) return;
    const auto thawed = std::next(frozen_.begin(), draw(frozen_.size()));
    for (uint32_t count = 1 + draw(12); count > 0; --count) {
      tally_.late_steps += thawed->first != job_ ? 1 : 0;
      const bool is_over = thawed->second->step().has_value();
      check_folder();
      if (is_over) return void(frozen_.erase(thawed));
    }
  }

  std::mt19937_64 dice_;
  Tally& tally_;
  Options options_;
  uint64_t names_ = 0;
  bool is_calm_ = false;
  bool is_full_ = false;
  bool are_ranks_gone_ = false;
  bool has_excuse_ = false;  // for a loss, since a node or the folder has failed in this job
  Files files_;
  std::list<std::pair<uint64_t, Running>> frozen_;  // with their jobs

  uint64_t job_ = 0;
  Version world_;
  Ending ending_ = Ending::kNone;
  FlushState log_;
  std::vector<FlushNote> notes_;  // on their way
  std::vector<Node> nodes_;
  std::optional<CheckpointId> memory_;
  std::map<CheckpointId, Lineage> bytes_;

  Lineage lineage_;                                    // of the ranks' state
  std::set<Lineage> computed_;                         // and not given up since
  std::vector<std::pair<int64_t, Lineage>> reported_;  // as flushed, and not rejected
  std::optional<Lineage> rescued_;                     // until a world has resumed
  int64_t rejected_from_ = INT64_MAX;
  Files checked_;
  size_t checked_reports_ = 0;
};

}  // namespace

std::string play(uint64_t seed, Tally& tally) {
  try {
    Simulation(seed, tally).run();
    return "";
  } catch (const Violation& violation) {
    return violation.what;
  }
}

}  // namespace pset::flush
