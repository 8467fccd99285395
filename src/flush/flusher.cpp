#include "flush/flusher.hpp"

#include <algorithm>

namespace pset::flush {
namespace {

using std::chrono::milliseconds;

constexpr Duration kShortestRetryPause = std::chrono::seconds(1);

uint32_t width_of(const Facts& facts) { return facts.log.terms.value_or(FlushTerms()).width; }

size_t writers_in(const Facts& facts, const OpenFlush& open) {
  return std::min<size_t>(open.claims.size(), width_of(facts));
}

// Each renewal is an entry of the log, so all writers together make at most 25 in a second.
Duration renewal_interval(const Facts& facts, const OpenFlush& open) {
  const uint32_t most = std::min(width_of(facts), open.commit.ranks);
  return std::max<Duration>(std::chrono::seconds(1), most * milliseconds(40));
}

Duration turn_of(NodeId node, const Holding& holding) {
  if (!holding.own.empty() && holding.own[0] == 0) return {};
  return milliseconds(300) + node.value % 64 * milliseconds(20);
}

// True once `holds` has been true at every call for `delay`.
bool has_lasted(bool holds, std::optional<Duration>& since, Duration now, Duration delay) {
  since = holds ? since.value_or(now) : std::optional<Duration>();
  return since && now - *since >= delay;
}

}  // namespace

std::vector<Effect> Flusher::step(const Facts& facts, const Holding& holding,
                                  std::optional<Occasion> need) {
  turn_ = turn_of(facts.self, holding);
  task_.watch(facts.now, options_.limit, effects_);
  follow(facts);
  const std::optional<Occasion> occasion = due(facts, need);
  if (has_lasted(occasion.has_value(), due_since_, facts.now, turn_) && occasion)
    submit(facts, FlushBegun{*occasion, word_});
  if (const std::optional<OpenFlush>& open = facts.log.open) {
    Share& share =
        share_ ? *share_
               : share_.emplace(Share{facts.log.serial, open->folder, open->name, facts.now});
    slowest_ = std::max(slowest_, facts.now - share.began_at);
    share.is_routine = open->occasion == Occasion::kRoutine;
    const ShareClaim* claim = open->claim_of(facts.self);
    claim ? serve_claim(facts, *open, *claim, share) : make_claim(facts, *open, holding, share);
    watch_others(facts, *open, share);
  }
  if (facts.log.has_rejected_too_often() && !facts.log.is_rejecting && !facts.has_job_ended) {
    effects_.emplace_back(EndJob{
        {1, fmt::format("the program has rejected checkpoints {} times, with no progress between",
                        facts.log.rejections)}});
  }
  return std::exchange(effects_, {});
}

void Flusher::follow(const Facts& facts) {
  const FlushState& log = facts.log;
  const bool is_same_flush = log.open && share_ && share_->serial == log.serial;
  const ShareClaim* claim = is_same_flush && log.open ? log.open->claim_of(facts.self) : nullptr;
  if (claim_ && (!claim || claim->number != claim_)) {
    claim_.reset();
    task_.clear(effects_);
  }
  if (share_ && !is_same_flush) {
    clear_up(facts, *share_);
    share_.reset();
  }
  if (log.failure && log.failure->node == facts.self &&
      std::exchange(told_failure_, log.failure->serial) != log.failure->serial) {
    effects_.emplace_back(Say{fmt::format("checkpoint {} could not be flushed: {}",
                                          log.failure->id.number, log.failure->why)});
  }
  if (std::exchange(serial_, log.serial) != log.serial || log.open) {
    flushed_at_ = facts.now;
    due_since_.reset();
  }
  if (log.unflushed && std::exchange(commit_, log.unflushed->id) != log.unflushed->id)
    committed_at_ = facts.now;
  if (facts.does_world_run) world_seen_at_ = facts.now;
}

// Only the log's word allows a pruning. Without it a later index may be made from an earlier list.
void Flusher::clear_up(const Facts& facts, const Share& share) {
  const FlushState& log = facts.log;
  if (share.has_committed && !log.list.empty() && log.list[0].folder == share.folder) {
    if (!share.is_routine) {
      effects_.emplace_back(
          Say{fmt::format("checkpoint {} is on disk, in {}", log.list[0].number, options_.folder)});
    }
    task_.start(Prune{share.name, log.list}, effects_);
  } else if (log.failure && log.failure->serial == share.serial && !log.failure->may_be_listed &&
             !share.files.empty()) {
    task_.start(Discard{share.folder, share.files}, effects_);
  }
}

std::optional<Occasion> Flusher::due(const Facts& facts, std::optional<Occasion> need) const {
  const FlushState& log = facts.log;
  if (!log.unflushed || log.open) return std::nullopt;
  if (need == Occasion::kEnd && !log.is_settled(Occasion::kEnd)) return need;
  if (log.is_resuming()) return std::nullopt;
  const bool stands_still = facts.now - world_seen_at_ >= kLongStandstill;
  if ((need || stands_still) && !log.is_settled(Occasion::kLastCopy)) return Occasion::kLastCopy;
  if (asked_ && log.has_flushed(asked_->first, asked_->second) == false) return Occasion::kRoutine;
  if (need || facts.has_job_ended) return std::nullopt;
  bool is_due = false;
  // A world may be waiting to resume, which it can't while flushes follow one another.
  if (log.is_settled(Occasion::kLastCopy)) return std::nullopt;
  if (log.failure) {
    is_due = facts.now - flushed_at_ >=
             std::clamp(options_.every, kShortestRetryPause, kLongestRetryPause);
  } else {
    // The first commit shows a bad folder early. A fresh commit is worth more than an old one.
    is_due = log.flushed == CheckpointId() || (log.trial && log.trial->is_passed) ||
             committed_at_ - flushed_at_ >= options_.every ||
             facts.now - committed_at_ >= options_.every || is_near_the_end(facts);
  }
  return is_due ? std::optional(Occasion::kRoutine) : std::nullopt;
}

// A job that outlives the end by as much again has been given more time.
bool Flusher::is_near_the_end(const Facts& facts) const {
  return facts.time_left && std::chrono::abs(*facts.time_left) <=
                                std::max(kLastFlushes * slowest_, kShortestLastStretch);
}

void Flusher::make_claim(const Facts& facts, const OpenFlush& open, const Holding& holding,
                         Share& share) {
  const RankRanges taken = open.taken();
  const auto free_among = [&](const std::vector<uint32_t>& ranks) {
    Runs free;
    for (const uint32_t rank : ranks) {
      if (!taken.contains(rank) && !share.failed.contains(rank)) append(free, rank);
    }
    return free;
  };
  if (Runs own = free_among(holding.own); !own.empty()) return submit(facts, ShareClaimed{own});
  const Runs others =
      open.is_written() ? free_among({open.commit.ranks}) : free_among(holding.guests);
  const bool is_at_once = !open.is_written() && open.failed.contains_any(others);
  const Duration delay = open.is_written() ? turn_ : kGuestDelay;
  if (has_lasted(!others.empty(), share.room_since, facts.now, delay) || is_at_once)
    submit(facts, ShareClaimed{others});
}

void Flusher::serve_claim(const Facts& facts, const OpenFlush& open, const ShareClaim& claim,
                          Share& share) {
  share.room_since.reset();
  if (&claim >= open.claims.data() + writers_in(facts, open)) return;
  if (claim_ && task_.outcome()) return report(facts, open, claim, share);
  if (!claim_ && !task_.is_running() && (!open.is_written() || !open.files.empty())) {
    claim_ = claim.number;
    renewed_at_ = facts.now;
    const Tenure tenure{facts.job, open.name.run};
    if (open.is_written()) {
      task_.start(CommitFlush{tenure, open.name, facts.log.list_after_flush(""), open.files},
                  effects_);
      return;
    }
    WriteShare write{tenure, open.folder,
                     fmt::format("{}-{}.tar", claim.ranks[0].first, claim.number)};
    for_each_number(claim.ranks, [&](uint32_t rank) { write.ranks.push_back({rank}); });
    share.files.push_back(write.name);
    task_.start(std::move(write), effects_);
  }
  if (facts.now - renewed_at_ < renewal_interval(facts, open)) return;
  renewed_at_ = facts.now;
  submit(facts, ShareRenewed{claim.number});
}

void Flusher::report(const Facts& facts, const OpenFlush& open, const ShareClaim& claim,
                     Share& share) {
  const Result<Findings> outcome = task_.outcome().value_or(Findings());
  if (!outcome) {
    // The folder that has just hung would hang again, for any ranks and for the clearing up.
    const bool hangs = outcome.error().status == PSET_TIMED_OUT;
    share.failed.add(hangs ? Runs{{0, open.commit.ranks + 1}} : claim.ranks);
    if (hangs) share.files.clear();
    submit(facts, ShareGivenUp{claim.number, explain(outcome.error(), facts, options_)});
  } else if (open.is_written()) {
    share.has_committed = true;
    submit(facts, FlushCommitted{outcome->checksum});
  } else {
    submit(facts, ShareWritten{claim.number, outcome->file});
  }
}

void Flusher::watch_others(const Facts& facts, const OpenFlush& open, Share& share) {
  const Duration lapse = kMissedRenewals * renewal_interval(facts, open) + turn_;
  for (const ShareClaim& claim : std::span(open.claims).first(writers_in(facts, open))) {
    auto& [renewals, since] =
        share.renewals.try_emplace(claim.number, claim.renewals, facts.now).first->second;
    if (std::exchange(renewals, claim.renewals) != claim.renewals) since = facts.now;
    if (claim.node != facts.self && facts.now - since >= lapse)
      submit(facts, ShareGivenUp{claim.number});
  }
  // After a failure, only a second copy is waited for, and that is claimed at once.
  const Duration patience = (open.why.empty() ? kPatience : kPatience / 3) + turn_;
  if (!has_lasted(open.claims.empty(), share.idle_since, facts.now, patience)) return;
  const uint32_t lacking = open.written.first_gap();
  submit(facts, FlushFailed{open.failed.contains(lacking)
                                ? open.why
                                : fmt::format("no live node has rank {}'s files", lacking)});
}

}  // namespace pset::flush
