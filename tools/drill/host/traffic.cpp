#include "host/traffic.hpp"

#include "history/skips.hpp"

namespace pset::drill {
namespace {

constexpr uint32_t kPublishTries = 20;
constexpr Nanos kPublishAgainAfter = std::chrono::milliseconds(100);
// A host that was frozen makes up for no more than this.
constexpr Nanos kLongestBacklog = std::chrono::milliseconds(100);
constexpr uint32_t kDraws = 16;
constexpr uint32_t kScratchSize = 4;

}  // namespace

Traffic::Traffic(const Stage& stage, std::deque<Actor>& actors, Errands& errands, Random random)
    : stage_(stage), actors_(actors), errands_(errands), random_(random) {
  for (uint32_t set = 0; set < stage.job().sets.size(); ++set) {
    const SetKind kind = stage.job().sets[set].kind;
    (kind == SetKind::kScratch ? scratch_sets_ : layout_sets_).push_back(set);
    if (kind <= SetKind::kSample) leaf_sets_.push_back(set);
    if (kind == SetKind::kSample) sample_sets_.push_back(set);
  }
}

void Traffic::begin_load(Nanos start) {
  for (const ScriptedLoad& load : stage_.board.script().loads) {
    schedule(load, start + load.from, start + load.until);
  }
}

void Traffic::schedule(const ScriptedLoad& load, Nanos after, Nanos until) {
  const double share = static_cast<double>(actors_.size()) /
                       std::max<double>(stage_.board.shared().live, actors_.size());
  const double gap_s = random_.exponential(share / to_seconds(load.gap));
  after = std::max(after, now() - kLongestBacklog);
  if (gap_s >= to_seconds(until - after)) return;
  const Nanos time = after + from_seconds(gap_s);
  errands_.at(time, [this, &load, time, until] {
    if (stage_.board.shared().load_stopped) return;
    Actor& actor = actors_[random_.below(actors_.size())];
    if (actor.held()) issue(load, actor);
    schedule(load, time, until);
  });
}

void Traffic::issue(const ScriptedLoad& load, Actor& actor) {
  const double skew = load.zipf_thousandths / 1000.0;
  const auto one_of = [&](const auto& sets) { return sets[random_.zipf(sets.size(), skew)]; };
  switch (load.op) {
    case LoadOp::kLatest:
      return errands_.latest(actor, one_of(layout_sets_));
    case LoadOp::kList:
      return errands_.latest(actor, 0, 0, [&actor](const Call& call) {
        if (!call.ok() || !actor.held()) return;
        const pset_view* view = actor.held()->view.get();
        for (size_t index = 0; index < pset_view_count(view); ++index) {
          PSET_ASSERT(pset_view_version(view, pset_view_name(view, index)) > 0);
        }
      });
    case LoadOp::kExact:
      return look_up(actor, one_of(layout_sets_), skew);
    case LoadOp::kChange:
      return swap_one(actor, one_of(sample_sets_));
    case LoadOp::kCreateDelete:
      return create_or_delete(actor, one_of(scratch_sets_));
  }
}

void Traffic::look_up(Actor& actor, uint32_t set, double skew) {
  const uint64_t newest = pset_view_version(actor.held()->view.get(), stage_.name_of(set));
  if (newest == 0) return;
  const uint64_t version = newest - random_.zipf(newest - first_in_row(newest) + 1, skew);
  errands_.fetch(actor, Op::kLookup, set, version, [this, &actor, set, version](const Call& call) {
    if (call.status == PSET_SUPERSEDED && actor.held()) {
      errands_.fetch(actor, Op::kHistory, set, version);
    }
  });
}

uint32_t Traffic::someone(const pset_view* view) {
  // Share sets come first as a rule, and hold the most.
  const SetHandle set =
      set_in(view, stage_.name_of(leaf_sets_[random_.zipf(leaf_sets_.size(), 2)]));
  const uint32_t size = set ? pset_set_size(set.get()) : 0;
  return size == 0 ? PSET_VACANT : pset_set_member(set.get(), random_.below(size));
}

std::vector<uint32_t> Traffic::ids_of(bool protect) const {
  std::vector<uint32_t> ids;
  for (uint32_t slot = 0; slot < stage_.job().slots(); ++slot) {
    const SlotState& state = stage_.board.slot(slot);
    if (state.protect == protect) ids.push_back(state.id);
  }
  std::ranges::sort(ids);
  return ids;
}

uint32_t Traffic::rank_to_swap(uint32_t set, const pset_set* held) {
  const uint32_t size = pset_set_size(held);
  const uint32_t drawn = random_.below(size);
  if (std::ranges::count(stage_.board.script().watched, set) == 0) return drawn;
  const std::vector<uint32_t> kept = ids_of(true);
  for (uint32_t step = 0; step < size; ++step) {
    const uint32_t rank = (drawn + step) % size;
    if (!std::ranges::binary_search(kept, pset_set_member(held, rank))) return rank;
  }
  return drawn;
}

void Traffic::swap_one(Actor& actor, uint32_t set) {
  const pset_view* view = actor.held()->view.get();
  const SetHandle held = set_in(view, stage_.name_of(set));
  if (!held || pset_set_size(held.get()) == 0) return;
  for (uint32_t draw = 0; draw < kDraws; ++draw) {
    const uint32_t incoming = draw + 1 < kDraws ? someone(view) : actor.id();
    if (incoming == PSET_VACANT || pset_set_rank(held.get(), incoming) >= 0) continue;
    const uint32_t rank = rank_to_swap(set, held.get());
    const ProposedEdit edit{ProposedEdit::Kind::kSwap,         set,
                            pset_set_version(held.get()),      rank,
                            pset_set_member(held.get(), rank), {incoming}};
    return errands_.publish(actor, {.epoch = actor.held()->epoch, .edits = {edit}});
  }
}

void Traffic::create_or_delete(Actor& actor, uint32_t set) {
  const pset_view* view = actor.held()->view.get();
  ProposedEdit edit{ProposedEdit::Kind::kDelete, set, pset_view_version(view, stage_.name_of(set))};
  if (edit.version == 0) {
    // Not the caller: it may be a spare, and would be lost to the pool.
    std::set<uint32_t> members;
    for (uint32_t draw = 0; draw < kScratchSize; ++draw) members.insert(someone(view));
    members.erase(PSET_VACANT);
    if (members.empty()) return;
    edit.kind = ProposedEdit::Kind::kCreate;
    edit.incoming.assign(members.begin(), members.end());
  }
  errands_.publish(actor, {.epoch = actor.held()->epoch, .edits = {edit}});
}

std::vector<ProposedEdit> Traffic::swaps_for_spares(const pset_view* view, const Order& order) {
  const std::vector<uint32_t> free_to_go = ids_of(false);
  std::vector<ProposedEdit> choices[2];  // the second only if the first has too few
  for (const uint32_t leaf : leaves_of(stage_.job().sets, order.set)) {
    const SetHandle set = set_in(view, stage_.name_of(leaf));
    std::vector<uint32_t> members(set ? pset_set_size(set.get()) : 0);
    if (set) pset_set_members(set.get(), members.data(), members.size());
    for (uint32_t rank = 0; rank < members.size(); ++rank) {
      if (members[rank] == PSET_VACANT) continue;
      choices[std::ranges::binary_search(free_to_go, members[rank]) ? 0 : 1].push_back(
          {ProposedEdit::Kind::kSwap, leaf, pset_set_version(set.get()), rank, members[rank]});
    }
  }
  std::vector<ProposedEdit> edits;
  for (auto& pool : choices) {
    for (ProposedEdit& edit : random_.sample(std::move(pool), order.count - edits.size())) {
      edit.incoming = {PSET_ANY_SPARE};
      edits.push_back(std::move(edit));
    }
  }
  return edits;
}

void Traffic::publish(Actor& actor, const Order& order, uint32_t tries) {
  // A conflict on a view that is still the newest is a refusal, and stands.
  const auto again = [this, &actor, order, tries](uint64_t refused_at = 0) {
    if (tries == kPublishTries) return;
    errands_.at(now() + kPublishAgainAfter, [this, &actor, order, tries, refused_at] {
      if (!actor.held() || actor.held()->epoch != refused_at) publish(actor, order, tries + 1);
    });
  };
  if (!actor.held()) return again();
  Proposal proposal{.epoch = actor.held()->epoch,
                    .occurrence = order.occurrence,
                    .edits = swaps_for_spares(actor.held()->view.get(), order)};
  if (proposal.edits.size() < order.count) return again();
  const uint64_t epoch = proposal.epoch;
  errands_.publish(actor, std::move(proposal), [again, epoch](const Call& call) {
    if (call.status == PSET_CONFLICT) again(epoch);
  });
}

}  // namespace pset::drill
