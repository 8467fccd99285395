#include "flush/flusher.hpp"

#include <algorithm>

#include "flush/describe.hpp"

namespace pset::flush {
namespace {

using std::chrono::milliseconds;

Duration turn_of(NodeId node, const Launcher& launcher) {
  if (!launcher.own_ranks.empty() && launcher.own_ranks[0] == 0) return {};
  return milliseconds(300) + node.value % 64 * milliseconds(20);
}

// The name of the last index that the log has confirmed, or a lower one.
IndexName confirmed_index(const FlushState& log) {
  IndexName name = log.resume && log.resume->is_done ? log.resume->name : IndexName{log.run};
  for (const Flushed& one : log.list)
    name = std::max(name, parse_folder_name(one.folder).value_or(name));
  return name;
}

// True once `holds` has been true at every call for `delay`.
bool has_lasted(bool holds, std::optional<Duration>& since, Duration now, Duration delay) {
  since = holds ? since.value_or(now) : std::optional<Duration>();
  return since && now - *since >= delay;
}

}  // namespace

std::vector<Effect> Flusher::step(const Facts& facts, const Launcher& launcher) {
  turn_ = turn_of(facts.self, launcher);
  task_.watch(facts.now, options_.limit, effects_);
  follow(facts);
  tell_of_trouble(facts);
  const auto due = schedule_.step(facts, launcher);
  if (has_lasted(!std::holds_alternative<std::monostate>(due), due_since_, facts.now, turn_)) {
    const auto* occasion = std::get_if<Occasion>(&due);
    occasion ? submit(facts, FlushBegun{*occasion, word_, facts.log.open.has_value()})
             : submit(facts, FlushGivenUp());
  }
  if (const std::optional<OpenFlush>& open = facts.log.open) {
    Share& share =
        share_ ? *share_ : share_.emplace(Share{facts.log.serial, open->folder, open->name});
    share.is_routine = open->occasion == Occasion::kRoutine;
    const ShareClaim* claim = open->claim_of(facts.self);
    claim ? serve_claim(facts, *open, *claim, share) : make_claim(facts, *open, launcher, share);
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
  if (std::exchange(serial_, log.serial) != log.serial) due_since_.reset();
}

void Flusher::tell_of_trouble(const Facts& facts) {
  const FlushState& log = facts.log;
  if (log.failure && std::exchange(seen_failure_, log.failure->serial) != log.failure->serial &&
      (!told_ || told_->first != log.failure->id ||
       facts.now - told_->second >= kTellingInterval)) {
    told_ = {log.failure->id, facts.now};
    if (log.failure->node == facts.self) effects_.emplace_back(Say{describe_failure(log)});
  }
  const bool has_given_up = log.given_up_by == facts.self;
  if (!std::exchange(had_given_up_, has_given_up) && has_given_up)
    effects_.emplace_back(Say{describe_loss(log)});
}

// Only the log's word allows a pruning. Without it a later index may be made from an earlier list.
void Flusher::clear_up(const Facts& facts, const Share& share) {
  const FlushState& log = facts.log;
  if (share.has_committed && !log.list.empty() && log.list[0].folder == share.folder) {
    if (!share.is_routine) {
      effects_.emplace_back(
          Say{fmt::format("checkpoint {} is on disk, in {}", log.list[0].number, options_.folder)});
    }
    task_.start(Prune{share.name, log.list, {facts.job, share.name.run}}, effects_);
  } else if (log.failure && log.failure->serial == share.serial && !log.failure->may_be_listed &&
             !share.files.empty()) {
    task_.start(Discard{share.folder, share.files}, effects_);
  }
}

void Flusher::make_claim(const Facts& facts, const OpenFlush& open, const Launcher& launcher,
                         Share& share) {
  Runs own;
  Runs others;
  for (const uint32_t rank :
       open.is_written() ? std::vector{open.commit.ranks} : launcher.ranks_of(open.commit.id)) {
    if (open.taken.contains(rank) || share.failed.contains(rank)) continue;
    append(
        !open.is_written() && std::ranges::binary_search(launcher.own_ranks, rank) ? own : others,
        rank);
  }
  if (!own.empty()) return submit(facts, ShareClaimed{own});
  const bool is_at_once = !open.is_written() && open.failed.contains_any(others);
  const Duration delay = open.is_written() ? turn_ : kGuestDelay;
  if (has_lasted(!others.empty(), share.room_since, facts.now, delay) || is_at_once)
    submit(facts, ShareClaimed{others});
}

void Flusher::serve_claim(const Facts& facts, const OpenFlush& open, const ShareClaim& claim,
                          Share& share) {
  share.room_since.reset();
  if (claim.number > facts.log.writers().back().number) return;
  if (claim_ && task_.outcome()) return report(facts, open, claim, share);
  if (claim_ || task_.is_running() || facts.now < share.retry_at) return;
  claim_ = claim.number;
  const Tenure tenure{facts.job, open.name.run};
  if (open.is_written()) {
    std::vector<Flushed> list = facts.log.list_after_flush("");
    if (open.is_of_rejection())
      return task_.start(Relist{tenure, open.name, std::move(list)}, effects_);
    return task_.start(CommitFlush{tenure, open.name, std::move(list), open.files}, effects_);
  }
  WriteShare write{tenure,
                   open.folder,
                   to_string(ShareName{claim.ranks[0].first, claim.number}),
                   {},
                   {confirmed_index(facts.log), facts.log.list, tenure},
                   facts.log.flushed,
                   facts.log.failure && !facts.log.failure->is_lasting};
  for_each_number(claim.ranks, [&](uint32_t rank) { write.ranks.push_back({rank}); });
  share.files.push_back(write.name);
  task_.start(std::move(write), effects_);
}

void Flusher::report(const Facts& facts, const OpenFlush& open, const ShareClaim& claim,
                     Share& share) {
  const Result<Findings> outcome = task_.outcome().value_or(Findings());
  if (!outcome) {
    if (retries_commit(facts, outcome.error(), share)) return;
    // The folder that has just hung would hang again, for any ranks and for the clearing up.
    const bool hangs = outcome.error().status == PSET_TIMED_OUT;
    share.failed.add(hangs ? Runs{{0, open.commit.ranks + 1}} : claim.ranks);
    if (hangs) share.files.clear();
    submit(facts, ShareGivenUp{claim.number, explain(outcome.error(), facts, options_),
                               hangs || outcome.error().status == kOvertaken});
  } else if (open.is_written()) {
    share.has_committed = !open.is_of_rejection();
    submit(facts, FlushCommitted{outcome->checksum});
  } else {
    submit(facts, ShareWritten{claim.number, outcome->file});
  }
}

// A flush that fails with its index in place leaves a checkpoint that the log lacks and nobody may
// remove, and the quota may then have no room for the next. So such a commit outlasts the outage.
bool Flusher::retries_commit(const Facts& facts, const Error& error, Share& share) {
  constexpr Duration kPause = std::chrono::milliseconds(500);
  if (error.status == kMayBeLinked && !share.linked_at) share.linked_at = facts.now;
  const bool is_outage = error.status == kMayBeLinked || error.status == kOutage;
  if (!is_outage || !share.linked_at || facts.now - *share.linked_at >= options_.limit)
    return false;
  share.retry_at = facts.now + kPause;
  claim_.reset();
  task_.clear(effects_);
  return true;
}

void Flusher::watch_others(const Facts& facts, const OpenFlush& open, Share& share) {
  for (const ShareClaim& claim : facts.log.writers()) {
    const bool is_silent = claim.node != facts.self && !facts.answering.test(claim.node);
    if (has_lasted(is_silent, share.silent_since[claim.number], facts.now, kLapse + turn_))
      submit(facts, ShareGivenUp{claim.number});
  }
  // After a failure, only a second copy is waited for, and that is claimed at once.
  const Duration patience = (open.why.empty() ? kPatience : kPatience / 3) + turn_;
  if (!has_lasted(open.claims.empty(), share.idle_since, facts.now, patience)) return;
  const uint32_t lacking = open.written.first_gap();
  submit(facts, open.failed.contains(lacking)
                    ? FlushFailed{open.why, open.is_lasting}
                    : FlushFailed{fmt::format("no live node has rank {}'s files", lacking), true});
}

}  // namespace pset::flush
