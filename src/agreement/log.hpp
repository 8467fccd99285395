// One daemon's copy of the replicated log, and how much of it is on disk. Only a short tail is kept
// in memory. While the disk takes no writes the tail grows, up to a limit, and then slides. That
// leaves a *gap* of entries that are in neither place, until peers refill it. A peer's snapshot
// leaves one too.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "agreement/borrowed_history.hpp"
#include "agreement/membership.hpp"
#include "agreement/rebase.hpp"
#include "agreement/wave.hpp"

namespace pset {

constexpr size_t kUnwrittenBytes = size_t{32} << 20;

class Log {
 public:
  // `unwritten_bytes` is the tail's limit.
  Log(Membership membership, const Recovered& recovered, LogReader& disk,
      size_t unwritten_bytes = kUnwrittenBytes);

  [[nodiscard]] Term term() const { return term_; }
  [[nodiscard]] Index last() const { return last_; }
  [[nodiscard]] bool empty() const { return last_ == Index(0); }
  [[nodiscard]] Index commit() const { return commit_; }
  // Through here, this log is known to equal that of the current term's coordinator.
  [[nodiscard]] Index matched() const { return matched_; }
  [[nodiscard]] LogPosition position(Index index) const;
  [[nodiscard]] LogPosition end() const { return position(last_); }
  [[nodiscard]] const Membership& membership() const { return membership_; }
  // Before `pset init`: job 0 and the default settings.
  [[nodiscard]] const Genesis& genesis() const { return genesis_; }
  // Fails with PSET_PENDING for an entry that is in the gap, or on its way from the disk, and with
  // PSET_NOT_FOUND for one that a snapshot has replaced.
  [[nodiscard]] Result<EntryPointer> read(Index index);
  // The next entry after `after` that is still kept, here or in the archive, where it may lack
  // meetings. It can fail with PSET_PENDING, and with PSET_NOT_FOUND at the log's end.
  [[nodiscard]] Result<IndexedEntry> recall(Index after);
  // The same for this node's own readers, who must not wait for a disk that has lost its vote: the
  // history is then borrowed from peers. It need not look beyond `through`.
  [[nodiscard]] Result<IndexedEntry> recall_or_borrow(Index after, Index through);
  [[nodiscard]] BorrowedHistory& borrowed() { return borrowed_; }
  // Of the snapshot on the disk.
  [[nodiscard]] Result<SnapshotPart> read_snapshot(uint32_t part) {
    return disk_.read_snapshot(part);
  }
  // The commit index that the entry at `index` records.
  [[nodiscard]] Index recorded_commit(Index index);
  // Set once the disk has failed a read, or a coordinator has contradicted a committed entry.
  [[nodiscard]] const std::optional<Error>& failure() const { return failure_; }

  // These two hold only after lost commits. The second takes another log's commit index, and the
  // first entries of its last terms.
  [[nodiscard]] bool contradicts(const Segment& segment) const;
  [[nodiscard]] bool contradicts(Index commit, const std::vector<LogPosition>& term_starts) const;
  // It is this log whose commits the job has lost.
  void note_contradiction();
  [[nodiscard]] const std::vector<LogPosition>& term_starts() const { return term_starts_; }

  // Does nothing unless the term is higher.
  void adopt(Term term);
  // Stores that this incarnation has said yes to a census. A first entry that names it then shows
  // that this disk has lost nothing of the job, and makes the log readable. Earlier yeses stay,
  // since any of them may have led to a first entry.
  void enlist(JobId job);
  [[nodiscard]] bool has_enlisted(JobId job) const;
  // For the coordinator of the current term, and for `pset init`.
  void append(EntryPointer entry);
  // Takes what it can of a segment of any term, and adopts that term. False if there is a gap.
  bool accept(const Segment& segment);
  // Takes entries that a peer holds but can't vouch for, if they make a better log: that has every
  // commit that this one has. A daemon without a seat takes any. A candidate whose log adds it may
  // need its vote, and until then it has nothing to lose.
  void speculate(const Segment& segment);
  // The entry after matched() is on its way, here or further up the tree. Unless it comes, or that
  // is said again, it is expected for one election timeout.
  void expect_next(Time now) {
    expected_ = matched_.next();
    expected_until_ = now + genesis_.settings.election_timeout;
  }
  [[nodiscard]] Time expected_until() const {
    return matched_ < expected_ ? expected_until_ : Time();
  }
  // Whether a peer's snapshot at this index has what the log or its disk lacks.
  [[nodiscard]] bool needs_snapshot(Index index) const;
  // Takes one from a peer that is in `term`, and adopts that term.
  void install(Term term, SnapshotParts parts);
  // The snapshot that the log has begun with or installed since the last call, if any.
  [[nodiscard]] SnapshotPointer take_snapshot() { return std::exchange(unapplied_, nullptr); }
  // Stops at matched().
  void commit_through(Index index);
  // Entries through this one may be dropped from memory, even if they are not on disk.
  void applied_through(Index index);

  [[nodiscard]] Term durable_term() const { return durable_.term; }
  [[nodiscard]] Index durable() const { return durable_.index; }
  [[nodiscard]] bool readable() const { return readable_; }
  [[nodiscard]] bool torn() const { return torn_; }
  // The disk takes no writes, so this daemon may say yes to nothing, and may not stand or lead. It
  // still follows the log, from memory. It begins when a write fails, when there is a gap, and when
  // the job has gone on without a write for the process timeout. It ends once the disk has caught
  // up.
  [[nodiscard]] bool voteless() const { return voteless_; }
  // It is voteless only because it has taken a peer's snapshot, and the disk has yet to catch up.
  [[nodiscard]] bool lacks_history() const { return lacks_history_; }
  // The next record for the disk, unless one is under way. A new commit index alone makes a record
  // only after a quiet second, since no promise rests on it; but at once if it ends a roster
  // change, so that a total restart won't need the old roster.
  [[nodiscard]] std::optional<Write> take_write(Time now);
  // The same for a daemon that is stopping: a new commit index does not wait.
  [[nodiscard]] std::optional<Write> take_last_write(Time now);
  void write_finished();
  // Ends any write under way. The disk still holds its first `intact` entries as they were written.
  void write_failed(Time now, Index intact);
  // Whether the next write waits for the entries after durable(), which refill() takes from a peer.
  [[nodiscard]] bool wants_refill() const {
    return has_gap() && !writing_ && refill_.empty() && rebase_.target() == Index();
  }
  // True if the segment had some.
  bool refill(const Segment& segment);
  [[nodiscard]] const Rebase& rebase() const { return rebase_; }
  // From a peer. True if it is what rebase() wanted.
  bool add_to_archive(Stretch stretch) { return rebase_.add(std::move(stretch)); }
  // Replaces the entries of `stretch` on the disk, unless the base has moved or is about to.
  void compact(Stretch stretch, SnapshotParts snapshot);
  [[nodiscard]] Time deadline() const;

 private:
  void index_entry(const Entry& entry);
  void jump_to(const Snapshot& snapshot);
  [[nodiscard]] bool splice(const Segment& segment, Index through);
  void cut_from(Index index);
  void trim_tail();
  void watch_write(Time now);
  [[nodiscard]] Write next_write() const;
  [[nodiscard]] bool has_gap() const { return handed_.index.next() < tail_first(); }
  [[nodiscard]] Index tail_first() const { return Index(last_.value + 1 - tail_.size()); }

  LogReader& disk_;
  Membership membership_;
  Genesis genesis_;
  Term term_;
  Index last_;
  Index commit_;
  Index matched_;
  Index expected_;
  Time expected_until_{};
  bool readable_;
  bool voteless_ = false;
  bool lacks_history_ = false;
  std::vector<LogPosition> term_starts_;
  std::deque<EntryPointer> tail_;  // ends at last_, and holds all that is not handed, bar the gap
  size_t tail_bytes_ = 0;
  size_t unwritten_bytes_;
  Index applied_;
  std::vector<EntryPointer> refill_;  // follows durable_
  BorrowedHistory borrowed_;
  SnapshotPointer unapplied_;
  std::optional<Error> failure_;

  Rebase rebase_;
  LogPosition durable_;  // the term and the last index that are on disk
  LogPosition handed_;   // the same, counting the write under way
  Index handed_commit_;
  bool handed_readable_;
  bool durable_readable_;
  bool torn_;
  bool handed_torn_ = false;  // the start has cut the torn record, so only a write keeps the fact
  std::vector<Enlistment> enlisted_;
  std::vector<Enlistment> handed_enlisted_;
  std::vector<Enlistment> durable_enlisted_;
  bool handed_all_ = false;  // the last write reached the end that the log had then
  bool writing_ = false;
  Time handed_at_{};
  Time overdue_at_ = kNever;  // of the write under way, once the job has committed without it
  bool overdue_ = false;
  Time retry_at_{};
};

}  // namespace pset
