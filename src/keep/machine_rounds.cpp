// The rounds in which a world's Machines settle its checkpoints.
#include <algorithm>

#include "keep/machine.hpp"

namespace pset::keep {

using Fate = MemoryCheckpoint::Fate;

std::optional<Message> Machine::subtree_report() const {
  std::optional<Message> oldest;
  bool misfit = false;
  const auto add = [&](CheckpointId id, const std::string& failure) {
    const bool differs = oldest && oldest->id != id;
    if (!oldest || id < oldest->id || (id == oldest->id && oldest->failure.empty()))
      oldest = {world_.set.version, round_, id, failure};
    if (differs && oldest->failure.empty()) oldest->failure = "not every rank has sealed it";
  };
  for (const auto& [rank, state] : ranks_) {
    if (!state.open && state.skipped && (!verdict_ || state.skipped > verdict_->id)) {
      add(*state.skipped, "not every rank has sealed it");
      continue;
    }
    if (!state.open || state.open->state != Transfer::State::kOver) return std::nullopt;
    add(state.open->id, state.open->failure);
    misfit |= !fits_({state.open->id, rank});
  }
  for (const Address child : placement_.children) {
    const auto report = reports_.find(child);
    if (report == reports_.end()) return std::nullopt;
    add(report->second.id, report->second.failure);
    misfit |= report->second.misfit;
  }
  if (oldest) oldest->misfit = misfit;
  return oldest;
}

std::optional<Message> Machine::subtree_roll_call() const {
  Message highest{world_.set.version, round_, passed_over_};
  for (const Address child : placement_.children) {
    const auto report = reports_.find(child);
    if (report == reports_.end()) return std::nullopt;
    highest.id = std::max(highest.id, report->second.id);
  }
  return highest;
}

void Machine::report() {
  if (report_ && (!placement_.parent || now_ < resend_at_)) return;
  if (!report_) report_ = is_roll_call_ ? subtree_roll_call() : subtree_report();
  if (!report_) return;
  const Message report = *report_;
  resend_at_ = now_ + kResendInterval;
  if (placement_.parent) {
    effects_.emplace_back(Send{*placement_.parent, report});
  } else if (is_roll_call_ || report.id == committed_) {
    if (!report.failure.empty())
      effects_.emplace_back(Say{describe_lack(report.id, report.failure)});
    settle(report);
  } else {
    const Fate fate = report.failure.empty() ? Fate::kCommitted : Fate::kDropped;
    MemoryCheckpoint checkpoint{world_.set, report.id, world_.size, fate, report.failure};
    if (fate == Fate::kCommitted && report.misfit) checkpoint.why = kMisfit;
    if (fate == Fate::kDropped) effects_.emplace_back(Say{describe(checkpoint)});
    effects_.emplace_back(Record{checkpoint});
  }
}

void Machine::recorded() {
  if (phase_ == Phase::kRecordingLoss) return start_ranks();
  PSET_ASSERT(report_.has_value());
  settle(Message(*report_));
}

void Machine::learn(const Message& verdict) {
  if (verdict.world == world_.set.version && verdict.round == round_) settle(verdict);
}

void Machine::hear(Address from, const Message& message) {
  if (from == placement_.parent) return learn(message);
  if (message.world != world_.set.version) return;
  if (message.round == round_) {
    reports_[from] = message;
  } else if (verdict_ && message.round == verdict_->round) {
    effects_.emplace_back(Send{from, *verdict_});
  }
}

void Machine::settle(const Message& verdict) {
  if (verdict.failure.empty() && !is_roll_call_) {
    if (std::exchange(committed_, verdict.id) != verdict.id)
      effects_.emplace_back(Committed{verdict.id});
    drop_if([&](const Part& part) {
      const bool ours = ranks_.contains(part.rank) || placement_.guests.contains(part.rank);
      return part.id < verdict.id || !ours;
    });
  } else {
    drop_if([&](const Part& part) { return part.id <= verdict.id && part.id != committed_; });
  }
  for (const Address child : placement_.children) effects_.emplace_back(Send{child, verdict});
  for (auto& [rank, state] : ranks_) {
    if (state.open && state.open->id <= verdict.id) state.open.reset();
    if (state.repair && state.repair->id != committed_ &&
        state.repair->state == Transfer::State::kWaiting) {
      state.repair.reset();
    }
  }
  ++round_;
  reports_.clear();
  report_.reset();
  complained_ = false;
  verdict_ = verdict;
  is_roll_call_ = !verdict.failure.empty();
  if (is_roll_call_) begin_roll_call();
}

// Ranks wait for it anew: one that skipped a number after our report would fail the next round too.
void Machine::begin_roll_call() {
  passed_over_ = std::max(passed_over_, verdict_->id);
  for (auto& [rank, state] : ranks_) {
    if (state.open)
      passed_over_ = std::max(passed_over_, {state.open->id.version, state.open->id.number - 1});
    if (state.call && state.call->skipped) state.call.reset();
    if (state.call) state.call->skip_at = now_ + kPatience;
  }
}

}  // namespace pset::keep
