#include "planning/serve.hpp"

#include <csignal>
#include <utility>

#include "directory/family.hpp"
#include "directory/wholeness.hpp"
#include "planning/drain.hpp"
#include "planning/flushes.hpp"
#include "planning/job_end.hpp"
#include "planning/publish.hpp"
#include "planning/world_changes.hpp"

namespace pset {
namespace {

template <class Value>
std::vector<Shared<Value>> shared_by(Run processes, Value value) {
  if (value == Value()) return {};
  return {{value, {processes}}};
}

// Once suspicion has used up the spares, the program or the health check is the likelier culprit.
constexpr Duration kSwapRest = std::chrono::hours(1);

Result<> check_reason(const std::string& reason) {
  if (reason.size() <= kMaxReasonBytes) return {};
  return fail(PSET_BAD_ARGUMENT, "a reason has {} bytes at most, not {}", kMaxReasonBytes,
              reason.size());
}

class Server {
 public:
  Server(PlannerState& state, const Planner::Moment& moment, OpenBatch& batch)
      : state_(state), directory_(state.ahead), moment_(moment), batch_(batch) {}

  void serve(const Request& request) {
    const Epoch before = directory_.view().epoch();
    const Result<> done = check_author(request).and_then([&] {
      return std::visit([&](const auto& action) { return carry_out(request, action); },
                        request.action);
    });
    const bool answered = std::holds_alternative<Attach>(request.action) ||
                          std::holds_alternative<Reserve>(request.action);
    if (done && answered) return;
    Outcome outcome{request.id};
    if (!done) outcome = {request.id, done.error().status, done.error().message};
    Change answer{.outcomes = {std::move(outcome)}};
    const bool shares_its_change = urgency_of(request) == Urgency::kComingOrGoing;
    if (done && request.author == ProcessId() && !shares_its_change) answer.origin = request.node;
    batch_.writer().add(std::move(answer));
    // It may have lifted what kept a spare from a vacancy. Filling that is an epoch of its own.
    const bool has_edited_sets =
        directory_.view().epoch() != before && (std::holds_alternative<Publish>(request.action) ||
                                                std::holds_alternative<EndWorld>(request.action) ||
                                                std::holds_alternative<Swap>(request.action));
    if (has_edited_sets && directory_.spare_count() != 0 && state_.has_vacancy()) {
      batch_.writer().close();
      batch_.unsettle();
    }
  }

  // How many of an attach's processes can be served at one go, from the first on. One that may be
  // refused or drained is served alone.
  [[nodiscard]] uint32_t count_alike(const Request& request) const {
    const Attach attach = with_blocks_family(request.node, std::get<Attach>(request.action));
    if (directory_.ended() || !state_.startup.admit(request, attach) ||
        directory_.drained().test(request.node)) {
      return 1;
    }
    const auto is_in_block = [&](uint32_t member) {
      return directory_.blocks().holds(request.node,
                                       {attach.label.launch, attach.label.rank + member});
    };
    const uint32_t most = 1 + state_.startup.like_followers(attach);
    uint32_t count = 1;
    while (count < most && is_in_block(count) == is_in_block(0)) ++count;
    return count;
  }

 private:
  // The family decides whether a rank that no set names is a spare.
  [[nodiscard]] Attach with_blocks_family(NodeId node, Attach attach) const {
    if (directory_.blocks().holds(node, attach.label)) attach.family = family_named(kBlocksFamily);
    return attach;
  }

  [[nodiscard]] bool bears_on_pending_status(const Request& request) const {
    const auto* end = std::get_if<End>(&request.action);
    return directory_.job_status().is_pending() &&
           (end ? changes_pending_end(*end, directory_)
                : std::holds_alternative<Supervision>(request.action) ||
                      std::holds_alternative<MemoryCheckpoint>(request.action) ||
                      std::holds_alternative<FlushNote>(request.action) ||
                      std::holds_alternative<Hold>(request.action));
  }

  [[nodiscard]] Result<> check_author(const Request& request) const {
    if (directory_.ended() && !bears_on_pending_status(request))
      return fail(PSET_ENDED, "the job has ended");
    const ProcessId author = request.author;
    if (author == ProcessId() || directory_.processes().is_live(author) ||
        std::holds_alternative<Attach>(request.action)) {
      return {};
    }
    return fail(PSET_EVICTED, "process {} is no longer in the job", author.value);
  }

  [[nodiscard]] Result<> check_current(const SetName& set) const {
    if (state_.is_current(set)) return {};
    return fail(PSET_SUPERSEDED, "{} is no longer current", to_string(set));
  }

  // The same for a request that only a world's launchers make.
  [[nodiscard]] Result<> check_current_world(const SetName& set) const {
    if (directory_.declares_worlds() && directory_.world(set.name) == nullptr)
      return fail(PSET_NOT_FOUND, "there is no world named {}", set.name);
    return check_current(set);
  }

  [[nodiscard]] const WorldRecord& record_of(const SetName& world) const {
    return directory_.world_table().meant_by(world.name);
  }

  Result<> carry_out(const Request& request, const Attach& asked) {
    const Attach attach = with_blocks_family(request.node, asked);
    return state_.startup.admit(request, attach).map([&](const Attached& attached) {
      batch_.depart(attach.previous, Cause::kRejoined);
      const Run ids{attached.process.value, count_of(request), 1};
      Change change{.boots = shared_by(ids, attach.boot),
                    .families = shared_by(ids, attach.family)};
      if (state_.startup.is_late(attach, attach.label.rank)) change.latecomers = {ids};
      change.attached.push_back(attached, attach.followers, attach.contacts);
      batch_.writer().add(std::move(change));
      if (!attached.spare && directory_.drained().test(request.node)) drain_late(request.node);
      batch_.unsettle();
    });
  }

  // As if a rank had come before the drain, and that had not been forced.
  void drain_late(NodeId node) {
    const Bitmap nodes = Drain{node}.nodes();
    if (!check_drain(nodes, directory_, state_.startup, batch_.spare_picker(), moment_.wall_time,
                     batch_.spent())) {
      return;
    }
    for (const ProcessId member : members_on(nodes, directory_))
      batch_.depart(member, Cause::kDrained);
  }

  Result<> carry_out(const Request& request, const Leave& leave) {
    if (request.author == ProcessId()) return fail(PSET_BAD_ARGUMENT, "only a process can leave");
    const bool refill = leave.unaware && !directory_.processes().is_spare(request.author);
    batch_.depart(request.author, refill ? Cause::kRejoined : Cause::kLeft);
    return {};
  }

  Result<> carry_out(const Request& request, const Publish& publish) {
    SparePicker spares = batch_.spare_picker();
    return plan_publish(publish, directory_, state_.startup, spares, batch_.spent())
        .map([&](Change change) {
          change.author = request.author;
          batch_.add_epoch(std::move(change));
        });
  }

  static Result<> carry_out(const Request& /*request*/, const Renew& /*renew*/) {
    broken_invariant("renewals bypass the inbox", __FILE__, __LINE__);
  }

  Result<> carry_out(const Request& request, const End& end) {
    return check_reason(end.reason)
        .and_then([&] {
          return plan_end(end, {request.author, request.seen}, directory_);
        })
        .map([&](Change change) { batch_.writer().add(std::move(change)); });
  }

  Result<> carry_out(const Request& request, const Supervision& word) {
    if (request.node.value >= kMaxNodes)
      return fail(PSET_BAD_ARGUMENT, "there is no node {}", request.node.value);
    batch_.writer().add({.status = plan_supervision(request, word, directory_)});
    return {};
  }

  Result<> carry_out(const Request& /*request*/, const StartWorld& start) {
    return plan_start(start, directory_, state_.startup, batch_.spare_picker(), batch_.spent())
        .map([&](Change change) { batch_.add_epoch(std::move(change)); });
  }

  Result<> carry_out(const Request& request, const EndWorld& ending) {
    if (Result<> checked = check_reason(ending.end.reason); !checked) return checked;
    return plan_world_end(ending, directory_, state_.startup, batch_.spent())
        .and_then([&](Change change) {
          if (change.worlds_ended.empty()) return Result<>();
          batch_.add_epoch(std::move(change));
          const std::optional<End> end = end_after(ending.world.name, directory_);
          return end ? carry_out(request, *end) : Result<>();
        });
  }

  Result<> carry_out(const Request& /*request*/, const Hold& hold) {
    if (directory_.held() && !directory_.ended()) {
      state_.meetings.extend(moment_.now);
      state_.startup_due = kNever;
      batch_.unsettle();
    }
    batch_.writer().add({.hold = hold});
    return {};
  }

  // A view applies a change's sets before its skip, so the skip shares its change with none.
  Result<> carry_out(const Request& /*request*/, const VersionSkip& skip) {
    batch_.writer().close();
    batch_.writer().add({.skip = skip});
    batch_.writer().close();
    return {};
  }

  [[nodiscard]] Result<> check_after(const AfterCommit& commit, const Bitmap& drained) const {
    bool shrinks = false;
    drained.for_each([&](NodeId node) { shrinks = shrinks || would_shrink(node, directory_); });
    if (shrinks && commit.in_memory)
      return fail(PSET_SUPERSEDED, "a set would shrink, and lose the checkpoint in memory");
    return check_current(commit.world);
  }

  Result<> carry_out(const Request& /*request*/, const Drain& drain) {
    if (drain.node.value >= kMaxNodes) {
      return fail(PSET_BAD_ARGUMENT, "there is no node {}", drain.node.value);
    }
    if (Result<> fit = drain.after ? check_after(*drain.after, drain.nodes()) : Result<>(); !fit)
      return fit;
    if (drain.drained && !drain.forced) {
      Result<> harmless = check_drain(drain.nodes(), directory_, state_.startup,
                                      batch_.spare_picker(), moment_.wall_time, batch_.spent());
      if (!harmless) return harmless;
      batch_.shun_late_nodes();
    }
    batch_.writer().add({.drain = drain});
    batch_.unsettle();
    if (!drain.drained) return {};
    // The node's other worlds move at commits of their own.
    const bool moves_one = drain.after && directory_.declares_worlds();
    for (const ProcessId member : members_on(drain.nodes(), directory_)) {
      if (!moves_one || directory_.world_of(member) == directory_.world(drain.after->world.name))
        batch_.depart(member, Cause::kDrained);
    }
    return {};
  }

  [[nodiscard]] Result<> check_world(const Request& request, const SetName& world) const {
    if (request.node.value >= kMaxNodes)
      return fail(PSET_BAD_ARGUMENT, "there is no node {}", request.node.value);
    if (const WorldState& state = record_of(world).state; state.current && state.set == world)
      return {};
    return fail(PSET_SUPERSEDED, "the world of {} is not running", to_string(world));
  }

  [[nodiscard]] Result<> find_ranks(SignalAsked& asked, const SetName& world) const {
    const SetPointer set = directory_.view().find(asked.set);
    if (!set) return fail(PSET_NOT_FOUND, "there is no set named {}", asked.set);
    // The world may have outlived a version that has shrunk, and so has other ranks.
    if (const WorldState& state = record_of(world).state;
        state.lacks_nodes && state.size > directory_.view().find(world.name)->members.size()) {
      asked.ranks = {{0, state.size}};
      if (asked.set == world.name) return {};
      return fail(PSET_CONFLICT, "{} has shrunk, so only all of its ranks can be signalled",
                  world.name);
    }
    std::vector<uint32_t> members = expand(set->members.runs());
    std::erase(members, 0);
    std::ranges::sort(members);
    asked.ranks.clear();
    uint32_t rank = 0;
    for_each_number(directory_.view().find(world.name)->members.runs(), [&](uint32_t member) {
      if (std::ranges::binary_search(members, member)) append(asked.ranks, rank);
      ++rank;
    });
    if (members.empty()) return fail(PSET_CONFLICT, "{} has no members", asked.set);
    if (length(asked.ranks) == members.size()) return {};
    // The set may span several worlds, each of which gets a note of its own.
    if (directory_.declares_worlds() && !asked.ranks.empty()) return {};
    return fail(PSET_CONFLICT, "a member of {} has no rank in {}", asked.set, to_string(world));
  }

  [[nodiscard]] Result<> complete(WorldNote& note, NodeId node) const {
    const WorldState& world = record_of(note.world).state;
    if (const auto* speed = std::get_if<SpeedNote>(&note.what))
      return world.speeds.check(node, *speed);
    if (const auto* asked = std::get_if<RestartAsked>(&note.what))
      return check_reason(asked->reason);
    if (auto* asked = std::get_if<SignalAsked>(&note.what)) {
      // Thousands of leaving launchers may ask at once.
      if (asked->signal == SIGTERM && world.is_winding_down())
        return fail(PSET_CONFLICT, "the world is winding down already");
      return check_name(asked->set).and_then([&] { return find_ranks(*asked, note.world); });
    }
    const auto* hang = std::get_if<HangSeen>(&note.what);
    // Launchers count each logged hang as a crash.
    if (hang != nullptr && world.hung)
      return fail(PSET_CONFLICT, "the world's hang is already logged");
    if (hang == nullptr || (hang->reports == world.reports && !directory_.held())) return {};
    return fail(PSET_CONFLICT, "the world has made progress since, or is held");
  }

  // A sign outlasts its attempt, so it is taken even if that is over.
  Result<> note_sign(const Request& request, const SetName& world, const EndSign& sign) {
    const WorldRecord& record = record_of(world);
    if (request.node.value >= kMaxNodes || record.end || record.state.set.name != world.name)
      return fail(PSET_SUPERSEDED, "the world of {} is not running", to_string(world));
    if (world != record.state.set || record.state.signs.is_news(moment_.wall_time, sign))
      batch_.writer().add({.note = WorldNote{world, sign, request.node}});
    return {};
  }

  Result<> carry_out(const Request& request, WorldNote note) {
    if (const auto* sign = std::get_if<EndSign>(&note.what))
      return note_sign(request, note.world, *sign);
    const auto completed = [&] { return complete(note, request.node); };
    return check_world(request, note.world).and_then(completed).map([&] {
      batch_.writer().add({.note = WorldNote{note.world, note.what, request.node}});
      // Those launchers are no members, and so can't ask for a version themselves.
      if (!record_of(note.world).state.in_place || !std::holds_alternative<RestartAsked>(note.what))
        return;
      batch_.renew(note.world.name, {});
      batch_.writer().close();  // with the outcome, the log would show it as a publish
    });
  }

  Result<> carry_out(const Request& request, const Swap& swap) {
    if (Result<> checked = check_reason(swap.reason); !checked) return checked;
    if (swap.reason.starts_with(kDeadPortReason)) return drain_for_dead_port(request, swap);
    if (Result<> checked = check_world(request, swap.world); !checked) return checked;
    if (!directory_.declares_worlds() || swap.of_node) return drain_suspect(request, swap);
    if (is_suspected_by_another(request.node, swap.world.name, directory_) &&
        drain_suspect(request, swap)) {
      return {};
    }
    batch_.settle();  // a drain that has failed may have freed the suspects
    return check_world(request, swap.world)
        .and_then([&] {
          return plan_swap(swap, request.node, directory_, state_.startup, batch_.spare_picker(),
                           batch_.spent());
        })
        .map([&](Change change) { batch_.add_epoch(std::move(change)); });
  }

  Result<> drain_suspect(const Request& request, const Swap& swap) {
    if (would_shrink(request.node, directory_)) return fail(PSET_CONFLICT, "a set would shrink");
    if (moment_.now < state_.no_swap_until)
      return fail(PSET_CONFLICT, "swapping other nodes has not helped");
    Result<> drained = drain_for(request, swap);
    if (!drained && batch_.free_suspects()) state_.no_swap_until = moment_.now + kSwapRest;
    return drained;
  }

  // A port is dead whichever attempt is running, and whatever earlier suspicions have come to.
  Result<> drain_for_dead_port(const Request& request, const Swap& swap) {
    if (request.node.value >= kMaxNodes)
      return fail(PSET_BAD_ARGUMENT, "there is no node {}", request.node.value);
    // To swap only some would restart the world on a dead network, which it might have outwaited.
    const auto judge = [&](const Bitmap& nodes) {
      return check_isolated(nodes, directory_).and_then([&] {
        return check_drain(nodes, directory_, state_.startup, batch_.spare_picker(),
                           moment_.wall_time, batch_.spent());
      });
    };
    return state_.dead_ports.report(request.node, moment_.now, judge).and_then([&]() -> Result<> {
      if (would_shrink(request.node, directory_)) return fail(PSET_CONFLICT, "a set would shrink");
      return drain_for(request, swap);
    });
  }

  Result<> drain_for(const Request& request, const Swap& swap) {
    // An operator's drain must not become one that pset may lift.
    const std::string reason = directory_.drained().test(request.node) ? "" : swap.reason;
    return carry_out(request, Drain{.node = request.node,
                                    .reason = reason,
                                    .crashes = swap.crashes,
                                    .crashes_of = swap.world.name});
  }

  Result<> carry_out(const Request& request, const Keep& keep) {
    const SetName& set = keep.set;
    if (Result<> name = check_name(set.name); !name) return name;
    if (keep.value == PSET_NO_VALUE) return fail(PSET_BAD_ARGUMENT, "there is no value to keep");
    if (set.version == Version() || set.version > directory_.view().last_version(set.name)) {
      return fail(PSET_NOT_FOUND, "there is no {}", to_string(set));
    }
    // An attempt that has lost only finished nodes is still the world's last.
    const WorldState& attempt = record_of(set).state;
    if (Result<> current = check_current(set);
        !current && !(attempt.lacks_nodes && attempt.set == set))
      return current;
    if (const WorldRecord& world = record_of(set);
        world.flush.terms && set.name == world.state.set.name)
      return fail(PSET_CONFLICT, "with --flush, pset writes the checkpoints on disk; only seal");
    // It may be one that its sender gave up on, and whose checkpoint is gone.
    if (const auto committed = directory_.committed_value(set); committed > keep.value) {
      return fail(PSET_CONFLICT, "{} has already committed {}, which is more than {}",
                  to_string(set), *committed, keep.value);
    }
    Change change{.author = request.author, .kept = keep};
    change.disbanded = disbanded_by(change, directory_);
    batch_.writer().add(std::move(change));
    return {};
  }

  Result<> carry_out(const Request& /*request*/, MemoryCheckpoint checkpoint) {
    if (checkpoint.sealed_at == Index()) checkpoint.sealed_at = moment_.index;
    const WorldRecord& world = record_of(checkpoint.world);
    if (const auto& rejection = world.flush.rejection;
        rejection && rejection->world == checkpoint.world.version) {
      return fail(PSET_SUPERSEDED, "{} has rejected its checkpoints", to_string(checkpoint.world));
    }
    return check_current_world(checkpoint.world).map([&] {
      if (checkpoint.fate == MemoryCheckpoint::Fate::kDropped ||
          checkpoint.follows(world.in_memory)) {
        batch_.writer().add({.in_memory = checkpoint});
      }
    });
  }

  Result<> carry_out(const Request& request, FlushNote note) {
    note.node = request.node;
    return plan_flush_note(std::move(note), directory_).and_then([&](Change change) {
      const std::optional<WorldNote> restart = std::exchange(change.note, std::nullopt);
      batch_.writer().add(std::move(change));
      return restart ? carry_out(request, *restart) : Result<>();
    });
  }

  Result<> carry_out(const Request& request, const DeclareKeeper& keeper) {
    batch_.writer().add({.keepers = {{keeper.address, request.node}}});
    return {};
  }

  Result<> carry_out(const Request& request, const DeclareSlots& slots) {
    batch_.writer().add({.slots = {{request.node, slots.count}}});
    return {};
  }

  Result<> carry_out(const Request& /*request*/, const GiveInput& input) {
    return check_current_world(input.world).map([&] {
      batch_.writer().add({.input = input.mark, .input_of = input.world.name});
    });
  }

  Result<> carry_out(const Request& /*request*/, const DeclareDead& dead) {
    dead.nodes.for_each([&](NodeId node) {
      for (const ProcessId process : state_.give_up_on(node))
        batch_.depart(process, Cause::kNodeDead);
    });
    return {};
  }

  Result<> carry_out(const Request& request, const Surrender& surrender) {
    batch_.writer().add(
        {.surrendered = Surrender{surrender.after, surrender.through, request.node}});
    return {};
  }

  Result<> carry_out(const Request& /*request*/, const NodesFenced& fenced) {
    batch_.writer().add({.fenced = {fenced}});
    return {};
  }

  Result<> carry_out(const Request& request, const Reserve& reserve) {
    if (request.node.value >= kMaxNodes || reserve.report.size() > kMaxReasonBytes) {
      return fail(PSET_BAD_ARGUMENT, "a block needs a node, and a report of {} bytes at most",
                  kMaxReasonBytes);
    }
    if (directory_.declares_worlds()) {
      return fail(PSET_BAD_ARGUMENT,
                  "a program that is linked to the MPI library needs a layout without [[world]]");
    }
    if (!directory_.blocks().agrees(request.node, reserve.terms))
      return fail(PSET_BAD_ARGUMENT, "only some launchers have --keep; give it to all, or to none");
    batch_.depart_block(request.node, Cause::kCrashed);
    // Or else spares would wait for the layout's startup_limit.
    Runs missing;
    for (const uint32_t rank : directory_.blocks().numbers_on(request.node)) {
      if (rank < directory_.layout_ranks() && directory_.processes().is_unused(id_of_rank(rank))) {
        append(missing, id_of_rank(rank).value);
      }
    }
    if (!missing.empty()) {
      batch_.writer().add({.departed = {{std::move(missing), Cause::kNeverCame}}});
      batch_.unsettle();
    }
    const Block block{request.node,
                      directory_.blocks().choose(reserve.ranks, directory_.processes(),
                                                 directory_.layout_ranks()),
                      reserve.report, reserve.terms};
    batch_.writer().add({.outcomes = {{.request = request.id, .block = block}}});
    return {};
  }

  PlannerState& state_;
  const Directory& directory_;
  const Planner::Moment& moment_;
  OpenBatch& batch_;
};

}  // namespace

void serve(const Request& request, PlannerState& state, const Planner::Moment& moment,
           OpenBatch& batch) {
  Server server(state, moment, batch);
  const uint32_t all = count_of(request);
  if (all == 1) return server.serve(request);
  for (uint32_t done = 0; done < all;) {
    const uint32_t count = server.count_alike(part_of(request, done, all - done));
    server.serve(part_of(request, done, count));
    done += count;
  }
}

}  // namespace pset
