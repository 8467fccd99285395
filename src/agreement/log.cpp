#include "agreement/log.hpp"

#include <algorithm>

#include "base/arp.hpp"
#include "base/lists.hpp"

namespace pset {
namespace {

constexpr size_t kTailEntries = 64;
constexpr size_t kTailBytes = size_t{256} * 1024;
constexpr Duration kCommitRecordDelay = std::chrono::seconds(1);
constexpr Duration kRetryInterval = std::chrono::milliseconds(500);

// Earlier releases began jobs with any election timeout, and on any network.
Genesis in_force(Genesis genesis) {
  Settings& settings = genesis.settings;
  settings.election_timeout = std::min(settings.election_timeout,
                                       Settings::longest_election_timeout(settings.node_timeout));
  settings.arp_wait = settings.arp_wait.value_or(kArpRetry);
  return genesis;
}

}  // namespace

Log::Log(Membership membership, const Recovered& recovered, LogReader& disk, size_t unwritten_bytes)
    : disk_(disk),
      membership_(std::move(membership)),
      term_(recovered.term),
      readable_(recovered.readable),
      unwritten_bytes_(unwritten_bytes),
      rebase_(recovered.base),
      durable_{recovered.term, recovered.last},
      handed_(durable_),
      handed_commit_(recovered.commit),
      handed_readable_(recovered.readable),
      durable_readable_(recovered.readable),
      torn_(recovered.torn && (recovered.readable || !recovered.enlisted.empty())),
      enlisted_(recovered.enlisted),
      handed_enlisted_(enlisted_) {
  if (recovered.base != Index()) {
    const Result<SnapshotPointer> snapshot = disk_.read_whole_snapshot();
    if (!snapshot) {
      failure_ = snapshot.error();
      return;
    }
    unapplied_ = *snapshot;
    jump_to(*unapplied_);
  }
  while (last_ < recovered.last) {
    const auto entry = disk_.read(last_.next());
    if (!entry) {
      failure_ = entry.error();
      return;
    }
    // No peer need have an uncommitted entry, should the disk lose it.
    if (last_ < recovered.commit) {
      index_entry(**entry);
    } else {
      append(*entry);
    }
  }
  commit_through(recovered.commit);
  // A log that ends in an entry of some term is a prefix of the log of that term's coordinator.
  if (end().term != term_) matched_ = commit_;
}

LogPosition Log::position(Index index) const {
  PSET_ASSERT(index <= last_);
  return position_in(term_starts_, index);
}

Result<EntryPointer> Log::read(Index index) {
  if (index == Index(0) || index > last_) return fail(PSET_NOT_FOUND, "no entry {}", index.value);
  if (index >= tail_first()) return tail_[index.value - tail_first().value];
  if (index <= rebase_.base()) return fail(PSET_NOT_FOUND, "entry {} is archived", index.value);
  if (index > durable_.index) {
    return fail(PSET_PENDING, "entry {} is not on this node's disk yet", index.value);
  }
  auto entry = disk_.read(index);
  if (!entry && entry.error().status != PSET_PENDING) failure_ = entry.error();
  return entry;
}

Result<IndexedEntry> Log::recall(Index after) {
  if (after < rebase_.base() && after.next() < tail_first()) {
    Result<IndexedEntry> archived = disk_.read_archive(after);
    if (archived || archived.error().status != PSET_NOT_FOUND) return archived;
    after = rebase_.base();
  }
  return read(after.next()).map([&](EntryPointer entry) {
    return IndexedEntry{after.next(), std::move(entry)};
  });
}

Result<IndexedEntry> Log::recall_or_borrow(Index after, Index through) {
  Result<IndexedEntry> own = recall(after);
  if (own || own.error().status != PSET_PENDING || !voteless_) return own;
  const Index end = std::min({through, commit_, tail_first().previous()});
  if (end <= after) return own;
  Result<IndexedEntry> lent = borrowed_.find({after, end});
  if (lent || lent.error().status != PSET_NOT_FOUND || end == through) return lent;
  return recall(end);
}

Index Log::recorded_commit(Index index) {
  const auto entry = read(index);
  return entry ? (*entry)->committed : Index();
}

void Log::adopt(Term term) {
  if (term <= term_) return;
  term_ = term;
  matched_ = commit_;
}

void Log::enlist(JobId job) { add_once(enlisted_, Enlistment{job, membership_.incarnation()}); }

bool Log::has_enlisted(JobId job) const {
  return std::ranges::count(durable_enlisted_, Enlistment{job, membership_.incarnation()}) != 0;
}

void Log::append(EntryPointer entry) {
  index_entry(*entry);
  tail_bytes_ += weight_of(*entry);
  tail_.push_back(std::move(entry));
}

void Log::index_entry(const Entry& entry) {
  matched_ = last_ = last_.next();
  if (term_starts_.empty() || term_starts_.back().term != entry.term) {
    term_starts_.push_back({entry.term, last_});
  }
  commit_through(entry.committed);
  if (entry.roster) membership_.appended(last_, *entry.roster);
  if (entry.genesis) {
    // All copies of a job's first entry are equal, so nothing can ever replace it.
    genesis_ = in_force(*entry.genesis);
    commit_through(last_);
    if (const auto self = membership_.self(); self && !readable_) {
      const Incarnation named = membership_.latest().incarnation(*self);
      readable_ = std::ranges::count(enlisted_, named, &Enlistment::incarnation) != 0;
    }
  }
}

bool Log::accept(const Segment& segment) {
  // An empty log belongs to no job yet, so a term means nothing to it.
  if (empty() && (segment.after.index != Index(0) || segment.entries.empty())) return false;
  adopt(segment.term);
  // From an older term, only what is committed is sure to be in this term's log.
  const Index through =
      segment.term == term_ ? segment.last() : std::min(segment.last(), segment.commit);
  if (segment.term == term_ && contradicts(segment)) {
    note_contradiction();
    return false;
  }
  if (!splice(segment, through)) return false;
  matched_ = std::max(matched_, through);
  commit_through(std::min(segment.commit, through));
  return true;
}

void Log::note_contradiction() {
  failure_ = Error{PSET_CONFLICT,
                   fmt::format("the job has lost entries that this daemon holds as committed (up "
                               "to {}): too many disks were lost, or a recovery was forced. Its "
                               "log keeps them; start it on an empty directory to go on",
                               commit_.value)};
}

bool Log::contradicts(const Segment& segment) const {
  if (segment.after.index <= commit_ && position(segment.after.index) != segment.after) return true;
  const Index both = std::min(commit_, segment.last());
  return both > segment.after.index &&
         position(both).term != segment.entries[both.value - segment.after.index.value - 1]->term;
}

bool Log::contradicts(Index commit, const std::vector<LogPosition>& term_starts) const {
  const Index both = std::min(commit_, commit);
  return !term_starts.empty() && term_starts.front().index <= both &&
         position(both) != position_in(term_starts, both);
}

void Log::speculate(const Segment& segment) {
  if (empty() || segment.entries.empty() || segment.term > term_) return;
  const LogPosition offered{segment.entries.back()->term, segment.last()};
  if (membership_.self() && offered <= end()) return;
  const Index matched = matched_;
  if (splice(segment, segment.last())) matched_ = std::max(matched, commit_);
}

bool Log::splice(const Segment& segment, Index through) {
  if (segment.after.index > last_ || position(segment.after.index) != segment.after) return false;
  for (Index index = segment.after.index.next(); index <= through; index = index.next()) {
    const EntryPointer& entry = segment.entries[index.value - segment.after.index.value - 1];
    if (index <= last_) {
      if (position(index).term == entry->term) continue;
      if (index <= matched_) return false;
      cut_from(index);
    }
    append(entry);
  }
  return true;
}

void Log::cut_from(Index index) {
  for (; last_ >= index; last_ = last_.previous()) {
    if (tail_.empty()) continue;
    tail_bytes_ -= weight_of(*tail_.back());
    tail_.pop_back();
  }
  std::erase_if(term_starts_, [&](LogPosition start) { return start.index >= index; });
  // Standing in a seat that never came to be says nothing of a seat that this disk may have lost.
  if (membership_.seat_is_new() && membership_.index() >= index) readable_ = false;
  membership_.cut_from(index);
  durable_.index = std::min(durable_.index, last_);
  handed_.index = std::min(handed_.index, last_);
  refill_.clear();
}

void Log::commit_through(Index index) {
  commit_ = std::max(commit_, std::min(index, matched_));
  membership_.committed_through(commit_);
}

void Log::applied_through(Index index) {
  applied_ = index;
  trim_tail();
}

void Log::trim_tail() {
  const auto is_spare = [&] {
    if (tail_first() >= durable_.index) {
      return tail_first() <= applied_ && tail_bytes_ > unwritten_bytes_;
    }
    return tail_first() <= commit_ && (tail_.size() > kTailEntries || tail_bytes_ > kTailBytes);
  };
  while (tail_.size() > 1 && is_spare()) {
    tail_bytes_ -= weight_of(*tail_.front());
    tail_.pop_front();
  }
  voteless_ = voteless_ || has_gap();
}

// ---- Snapshots ----

bool Log::needs_snapshot(Index index) const {
  return index > commit_ || (has_gap() && index > std::max(handed_.index, rebase_.target()));
}

void Log::install(Term term, SnapshotParts parts) {
  const Result<SnapshotPointer> joined = join(parts);
  if (!joined || !needs_snapshot((*joined)->index)) return;
  const Snapshot& snapshot = **joined;
  if (!empty() && snapshot.genesis.job != genesis_.job) return;
  if (snapshot.term_starts.back().term > term) return;
  adopt(term);

  const auto agrees = [&](Index index) {
    return position(index) == position_in(snapshot.term_starts, index);
  };
  Index shared = std::min(commit_, snapshot.index);
  if (!agrees(shared)) {
    if (term == term_) note_contradiction();
    return;
  }
  while (shared < std::min(last_, snapshot.index) && agrees(shared.next())) shared = shared.next();
  if (shared < snapshot.index) {
    cut_from(shared.next());
    jump_to(snapshot);
  }
  matched_ = std::max(matched_, snapshot.index);
  commit_through(snapshot.index);
  if (!has_gap() || snapshot.index <= handed_.index) return;
  if (!std::exchange(voteless_, true)) lacks_history_ = true;
  unapplied_ = *joined;
  rebase_.aim_at(std::move(parts));
}

// The log must be a beginning of the snapshot's.
void Log::jump_to(const Snapshot& snapshot) {
  tail_.clear();
  tail_bytes_ = 0;
  term_starts_ = snapshot.term_starts;
  genesis_ = in_force(snapshot.genesis);
  commit_ = matched_ = last_ = snapshot.index;
  membership_.restore(snapshot.roster_index, snapshot.roster);
}

void Log::compact(Stretch stretch, SnapshotParts snapshot) {
  const bool fits = stretch.after == rebase_.base() && rebase_.target() == Index();
  if (!fits || voteless_ || stretch.through > std::min(applied_, durable_.index)) return;
  rebase_.aim_at(std::move(snapshot));
  PSET_ASSERT(rebase_.add(std::move(stretch)));
}

// ---- The disk ----

std::optional<Write> Log::take_write(Time now) {
  // It may have read only part of the disk, and the daemon is about to stop.
  if (failure_) return std::nullopt;
  if (writing_) {
    watch_write(now);
    return std::nullopt;
  }
  // A seat that is still being made has no past, whichever incarnation asked for it.
  readable_ = readable_ || membership_.good_standing() || membership_.seat_is_new();
  torn_ = torn_ && (!membership_.good_standing() || has_gap());
  const bool changed = handed_ != LogPosition{term_, last_} || handed_readable_ != readable_ ||
                       handed_torn_ != torn_ || handed_enlisted_ != enlisted_ ||
                       rebase_.has_write();
  if ((voteless_ || !changed) && now < deadline()) return std::nullopt;

  Write write = next_write();
  write.torn = handed_torn_ = torn_;
  handed_enlisted_ = enlisted_;
  if (empty()) write.enlisted = enlisted_;
  rebase_.write_begun(write);
  handed_ = {term_, Index(write.first.previous().value + write.entries.size())};
  handed_commit_ = write.commit;
  handed_readable_ = write.readable;
  handed_at_ = now;
  writing_ = true;
  handed_all_ = handed_.index == last_;
  overdue_ = false;
  overdue_at_ = kNever;
  watch_write(now);
  return write;
}

// The flag `readable` goes out with every entry that earned it, or after them.
Write Log::next_write() const {
  Write write{term_, readable_, commit_, handed_.index.next()};
  rebase_.fill(write);
  if (write.snapshot) write.first = std::max(write.first, rebase_.target().next());
  if (!has_gap()) {
    write.entries.assign(tail_.begin() + (write.first.value - tail_first().value), tail_.end());
    return write;
  }
  if (write.first == handed_.index.next()) write.entries = refill_;
  write.readable = durable_readable_ && readable_;
  write.commit = std::min(commit_, Index(write.first.previous().value + write.entries.size()));
  return write;
}

// A slow write costs the vote only if a majority has done without it. So a job whose disks are all
// slow goes on at their pace. Entry 1 counts as committed on sight, which shows nothing.
void Log::watch_write(Time now) {
  if (commit_ > std::max(durable_.index, Index(1))) {
    overdue_at_ = std::min(overdue_at_, now + genesis_.settings.process_timeout);
  }
  if (now < overdue_at_) return;
  voteless_ = overdue_ = true;
  lacks_history_ = false;
}

std::optional<Write> Log::take_last_write(Time now) {
  if (voteless_ || writing_ || deadline() == kNever) return std::nullopt;
  return take_write(std::max(now, deadline()));
}

void Log::write_finished() {
  PSET_ASSERT(writing_);
  writing_ = false;
  rebase_.write_finished();
  durable_ = handed_;
  durable_readable_ = handed_readable_;
  durable_enlisted_ = handed_enlisted_;
  refill_.clear();
  if (handed_all_ && !overdue_) voteless_ = lacks_history_ = false;
  if (!voteless_) borrowed_ = {};
  trim_tail();
}

void Log::write_failed(Time now, Index intact) {
  writing_ = false;
  voteless_ = true;
  lacks_history_ = false;
  retry_at_ = now + kRetryInterval;
  if (intact < durable_.index) {
    durable_.index = intact;
    durable_readable_ = false;
    refill_.clear();
  }
  handed_ = durable_;
  rebase_.write_failed(durable_.index);
}

// Two entries of one index and term are the same entry.
bool Log::refill(const Segment& segment) {
  if (!wants_refill() || segment.after.index != durable_.index) return false;
  Index index = durable_.index;
  for (const EntryPointer& entry : segment.entries) {
    index = index.next();
    if (index >= tail_first() || position(index).term != entry->term) break;
    refill_.push_back(entry);
  }
  return !refill_.empty();
}

Time Log::deadline() const {
  if (writing_) return overdue_ ? kNever : overdue_at_;
  const bool waits_for_peers = has_gap() && refill_.empty() && !rebase_.has_write();
  if (voteless_) return waits_for_peers ? kNever : retry_at_;
  if (commit_ <= handed_commit_) return kNever;
  return membership_.committed_index() > handed_commit_ ? handed_at_
                                                        : handed_at_ + kCommitRecordDelay;
}

}  // namespace pset
