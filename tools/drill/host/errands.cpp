#include "host/errands.hpp"

#include "base/hash.hpp"

namespace pset::drill {
namespace {

// Well above the 2 s in which a minority must refuse, so that a late refusal shows as one.
constexpr int64_t kTimeoutMs = 5000;
constexpr Nanos kRepublishAfter = std::chrono::milliseconds(250);

ChangeHandle to_change(const Stage& stage, const Proposal& proposal) {
  ChangeHandle change(pset_change_new());
  for (const ProposedEdit& edit : proposal.edits) {
    const char* name = stage.name_of(edit.set);
    switch (edit.kind) {
      case ProposedEdit::Kind::kSwap:
        pset_change_replace(change.get(), name, edit.version, edit.rank, edit.incoming.front());
        break;
      case ProposedEdit::Kind::kCreate:
        pset_change_create(change.get(), name, edit.incoming.data(), edit.incoming.size(),
                           PSET_REPAIR_SHRINK);
        break;
      case ProposedEdit::Kind::kDelete:
        pset_change_delete(change.get(), name, edit.version);
        break;
    }
  }
  return change;
}

bool gives_view(const Call& call) {
  return call.op == Op::kLatest || call.op == Op::kPublish || call.op == Op::kRepublish;
}

bool leaves_fate_open(const Call& call) {
  return call.status == PSET_UNKNOWN || call.status == PSET_TIMED_OUT ||
         call.status == PSET_UNREACHABLE ||
         (call.op == Op::kRepublish && call.status == PSET_NO_QUORUM);
}

}  // namespace

template <class Start>
void Errands::begin(Actor& actor, Call call, Start start, Then then) {
  call.slot = actor.slot();
  errands_.push_back({&actor, actor.id(), Pending(call, start), std::move(then)});
}

void Errands::latest(Actor& actor, uint32_t set, uint64_t tag, Then then) {
  const auto start = [&](pset_request** request) {
    return pset_latest_start(actor.process(), kTimeoutMs, request);
  };
  begin(actor, {.op = Op::kLatest, .tag = tag, .set = set}, start, std::move(then));
}

void Errands::fetch(Actor& actor, Op op, uint32_t set, uint64_t version, Then then) {
  const auto start = [&](pset_request** request) {
    const auto call = op == Op::kLookup ? pset_lookup_start : pset_history_start;
    return call(actor.process(), stage_.name_of(set), version, kTimeoutMs, request);
  };
  const Call call{.op = op, .set = set, .version = version, .given = static_cast<int64_t>(version)};
  begin(actor, call, start, std::move(then));
}

void Errands::publish(Actor& actor, Proposal proposal, Then then) {
  std::shared_ptr<pset_change> change = to_change(stage_, proposal);
  proposal.time = now();
  proposal.id = hash_number(proposal.time.count(), actor.slot());
  stage_.journal.add(proposal);
  attempt(Op::kPublish, {&actor, actor.id(), proposal.id, std::move(change), std::move(then)});
}

void Errands::attempt(Op op, const Attempt& attempt) {
  if (attempt.actor->id() != attempt.author) return;
  const auto start = [&](pset_request** request) {
    return pset_publish_start(attempt.actor->process(), attempt.change.get(), kTimeoutMs, request);
  };
  begin(*attempt.actor, {.op = op, .tag = attempt.proposal}, start,
        [this, attempt](const Call& call) {
          if (leaves_fate_open(call)) {
            at(call.end + kRepublishAfter,
               [this, attempt] { this->attempt(Op::kRepublish, attempt); });
          } else if (attempt.then) {
            attempt.then(call);
          }
        });
}

void Errands::at(Nanos time, std::function<void()> work) { timers_.emplace(time, std::move(work)); }

void Errands::finish(Errand& errand, Outcome& outcome) {
  Call& call = outcome.call;
  if (call.end > call.begin + kRefusalLimit)
    call.starved = starvation_.since(call.begin + kRefusalReady, now());
  if (call.op == Op::kLatest) {
    if (outcome.view)
      call.version = pset_view_version(outcome.view.get(), stage_.name_of(call.set));
    if (call.tag != 0) ++storm_answers_;
  }
  // After a rejoin the slot holds another process, which has nothing to do with this call.
  if (errand.actor->id() == errand.id) errand.actor->receive(outcome);
  if (outcome.set) stage_.reader.take(call.set, std::move(outcome.set), call.end);
  if (errand.then) errand.then(call);
}

bool Errands::collect() {
  bool any = false;
  // By position, since finishing one errand may begin another.
  for (size_t index = 0; index < errands_.size(); ++index) {
    // A view given to a call that is not recorded would never come again from a wait. A lookup
    // runs on, so that its list is still checked.
    Errand& open = errands_[index];
    if (open.actor->id() != open.id && gives_view(open.pending.call())) {
      open.pending.cancel(PSET_EVICTED);
    }
    auto outcome = open.pending.poll();
    if (!outcome) continue;
    any = true;
    Errand errand = std::move(open);
    finish(errand, *outcome);
  }
  if (!any) return false;
  std::erase_if(errands_, [](const Errand& errand) { return !errand.pending.active(); });
  if (storm_answers_ > 0) stage_.board.shared().storm_answers += std::exchange(storm_answers_, 0);
  return true;
}

void Errands::run_due(Nanos time) {
  while (deadline() <= time) timers_.extract(timers_.begin()).mapped()();
}

Nanos Errands::deadline() const { return timers_.empty() ? kForever : timers_.begin()->first; }

Nanos Errands::next_refusal(Nanos time) const {
  const auto ready = [](const Errand& errand) {
    return errand.pending.call().begin + kRefusalReady;
  };
  const auto next = std::ranges::upper_bound(errands_, time, {}, ready);
  return next == errands_.end() ? kForever : ready(*next);
}

}  // namespace pset::drill
