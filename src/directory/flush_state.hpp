// What the log says of a world's checkpoints on disk. Launchers follow it, and have no leader.
//
// - A commit or a rejection that is not on disk is a debt. It stands, however many flushes fail,
//   until one succeeds or a launcher logs that it is given up.
// - One flush is open at a time. Nodes claim ranks whose files they hold, and write them. Once all
//   are written, one node claims the commit, which is a new index.
// - A world without a checkpoint in memory resumes: all of its nodes read one from the disk, and
//   it writes an index of its own before any rank starts.
// - Each flush and each resume has a higher serial than any before, and so has its index's name.
//   So no write of an earlier one can change what a reader finds, however late it comes.
#pragma once

#include "directory/rank_ranges.hpp"
#include "directory/request.hpp"

namespace pset {

// A checkpoint that is committed in memory.
struct KeptCommit {
  CheckpointId id;
  uint32_t ranks = 0;
  PSET_FIELDS(id, ranks)
};

struct ShareClaim {
  uint64_t number = 0;
  NodeId node;
  Runs ranks;
  PSET_FIELDS(number, node, ranks)
};

struct OpenFlush {
  KeptCommit commit;  // with no ranks if the flush only writes a rejection
  Occasion occasion = Occasion::kRoutine;
  IndexName name;
  std::string folder;
  std::vector<ShareClaim> claims;  // only the first FlushTerms::width may write; the others wait
  uint64_t claims_made = 0;
  RankRanges written;
  RankRanges failed;  // on one node; a second failure fails the flush
  std::string why;    // of the last of those failures
  std::vector<TarFile> files;
  RankRanges taken;         // written or claimed
  bool is_lasting = false;  // the failure that `why` describes

  [[nodiscard]] bool is_of_rejection() const { return commit.ranks == 0; }
  [[nodiscard]] bool is_written() const { return written.first_gap() >= commit.ranks; }
  // Null if the node has none.
  [[nodiscard]] const ShareClaim* claim_of(NodeId node) const;
  PSET_FIELDS(commit, occasion, name, folder, claims, claims_made, written, failed, why, files,
              taken, is_lasting)
};

struct FailedFlush {
  uint64_t serial = 0;
  CheckpointId id;
  Occasion occasion = Occasion::kRoutine;
  std::string why;
  NodeId node;                 // that has said so
  bool may_be_listed = false;  // by an index that was written late, so its files must stay
  bool is_lasting = false;     // so another try would not help
  PSET_FIELDS(serial, id, occasion, why, node, may_be_listed, is_lasting)
};

// What a node has reported as Reading::kDoubted.
struct ReadInDoubt {
  NodeId node;
  Runs ranks;
  std::string damage;
  PSET_FIELDS(node, ranks, damage)
};

struct Resume {
  ResumeChosen chosen;    // its list lacks what is rejected
  IndexName name;         // of the world's own index
  uint32_t position = 0;  // in that list; its length if no checkpoint is left
  RankRanges read;
  std::string damage;  // the last that was found
  bool is_done = false;
  std::optional<ReadInDoubt> doubt;
  RankRanges refuted;                // their nodes are to blame if they fail at this position again
  std::vector<uint32_t> unreadable;  // positions that were passed over, and stay in the list
  // It had a doubt in the resume before, which did not end. A world of one node has no other
  // witness.
  std::optional<NodeId> earlier_doubter;

  // Null if none is left.
  [[nodiscard]] const Flushed* candidate() const {
    return position < chosen.list.size() ? &chosen.list[position] : nullptr;
  }
  PSET_FIELDS(chosen, name, position, read, damage, is_done, doubt, refuted, unreadable,
              earlier_doubter)
};

// The world tries an earlier checkpoint, since it has crashed again and again after this one.
struct CheckpointTrial {
  Flushed suspect;
  bool is_passed = false;  // the world has got beyond it, so the next index leaves it out
  PSET_FIELDS(suspect, is_passed)
};

struct FlushState {
  std::optional<FlushTerms> terms;  // none unless the job has --flush
  uint64_t run = 0;                 // 0 until a world has resumed
  uint64_t serial = 0;
  std::vector<Flushed> list;       // as the last index has it, newest first
  std::optional<int64_t> current;  // the number from which the world would start again
  std::optional<KeptCommit>
      unflushed;         // the last commit, until it is on disk or the world goes back
  CheckpointId flushed;  // the last that this job has flushed
  std::optional<OpenFlush> open;
  std::optional<FailedFlush> failure;  // of the last flush
  std::optional<Resume> resume;        // the last
  std::optional<Rejection> rejection;  // the last
  bool is_rejecting = false;           // it is not yet on disk
  uint32_t rejections = 0;             // by the program, since the world last got beyond them
  std::optional<int64_t> highest_rejected;
  std::optional<CheckpointTrial> trial;
  std::optional<NodeId> given_up_by;  // if the debt is given up, until the next flush or debt
  bool has_skipped = false;           // the job's versions, since the last resume

  // Why the log must not take the note. Whether a world that it names runs is the caller's to ask.
  [[nodiscard]] Result<> check(const FlushNote& note) const;
  // It does nothing unless the note passes check(). `world` is the last that has met.
  void apply(const FlushNote& note, Version world);
  void note_commit(const KeptCommit& commit);

  // Call it after decoding a snapshot, which may lack OpenFlush::taken.
  void upgrade();

  // What that node needs to know. Of an open flush's thousands of claims it has only those that may
  // write, and the node's own. It has the tar files only if the node is to commit them.
  [[nodiscard]] FlushState excerpt_for(NodeId node) const;
  // The claims that may write.
  [[nodiscard]] std::span<const ShareClaim> writers() const;

  // Whether there is a debt. No holder of a copy leaves, and no status is final, while there is.
  [[nodiscard]] bool owes() const;
  // Whether the next flush writes a rejection. That comes before any commit.
  [[nodiscard]] bool must_flush_rejection() const {
    return is_rejecting && rejection && rejection->is_flushed;
  }
  // Whether the open flush is of an earlier commit than the last, and can't have written its index.
  [[nodiscard]] bool may_replace_flush() const;
  // The first number that was given up, if that attempt follows a rejection with no commit between.
  [[nodiscard]] std::optional<int64_t> rejected_before(Version world) const;
  [[nodiscard]] bool is_resuming() const { return resume && !resume->is_done; }
  [[nodiscard]] bool has_rejected_too_often() const;
  // Whether a world that keeps crashing has an earlier checkpoint to try.
  [[nodiscard]] bool can_go_back() const;
  // What the index of the open flush lists, and what that of the resume lists.
  [[nodiscard]] std::vector<Flushed> list_after_flush(const std::string& manifest) const;
  [[nodiscard]] std::vector<Flushed> list_after_resume() const;
  // For one who has asked, when the serial was `since`, for the flush of a commit or a later one.
  // False while it may yet happen.
  [[nodiscard]] Result<bool> has_flushed(CheckpointId id, uint64_t since) const;
  // What a job gets in place of status 0, if the disk lacks what the log has.
  [[nodiscard]] std::optional<End> loss() const;

  PSET_FIELDS(terms, run, serial, list, current, unflushed, flushed, open, failure, resume,
              rejection, is_rejecting, rejections, highest_rejected, trial, given_up_by,
              has_skipped)
};

// Whether the list has a checkpoint with a lower number that a world may go back to by itself. What
// lies beyond a packed checkpoint is of the run that the pack has replaced.
[[nodiscard]] bool has_one_before(int64_t number, const std::vector<Flushed>& list);

// "8.3.41".
[[nodiscard]] std::string to_string(const IndexName& name);

}  // namespace pset
