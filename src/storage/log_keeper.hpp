// Keeps DIR/log through faults of its disk. It opens on a full disk, tries again after a failed
// write, puts a removed or renamed file back, patches the archive's damaged blocks, and begins anew
// if the file's contents are lost. succession.hpp says what it does about another log in its place.
#pragma once

#include <functional>

#include "storage/durable_log.hpp"
#include "storage/holes.hpp"
#include "storage/scrubber.hpp"
#include "storage/succession.hpp"

namespace pset {

// A chore's failure if the directory holds a log on which the daemon should start again.
constexpr pset_status kBetterLog = PSET_NOT_YET;

// One thread owns it. The *chores* block, and may run on another thread meanwhile: one at a time,
// and each followed by the owner's call of settle().
class LogKeeper final : public LogReader {
 public:
  // Makes sure that the directory is there and this daemon's. It is called within chores.
  using ClaimDirectory = std::function<Result<>()>;

  struct Settlement {
    std::optional<Error> failure;  // the log takes no writes, or the last one is not durable
    bool lost = false;             // and it now holds no entry
    std::string note;              // what was done about damage or a missing file, for a person
  };

  // Only reads. Fails if the log can't be read, or is another daemon's. What it holds is not known
  // to be durable before begin() or a write has succeeded.
  [[nodiscard]] static Result<std::unique_ptr<LogKeeper>> open(DurableLog::Options options,
                                                               ClaimDirectory claim);

  [[nodiscard]] Recovered state() const;
  // From now on reads do not wait for the disk, and fail only with PSET_PENDING, or for what the
  // log never had. What they could not read is left to inspect().
  void stop_waiting();
  [[nodiscard]] Result<EntryPointer> read(Index index) override;
  [[nodiscard]] Result<IndexedEntry> read_archive(Index after) override;
  [[nodiscard]] Result<SnapshotPart> read_snapshot(uint32_t part) override;
  // As StoredLog::clone(); null if there is no log.
  [[nodiscard]] std::unique_ptr<StoredLog> clone() const {
    return stored() != nullptr ? stored()->clone() : nullptr;
  }
  // The log that it holds; null if none.
  [[nodiscard]] StoredLog* stored() const { return log_ ? &log_->stored() : unopened_.get(); }
  // A clone has found the file damaged.
  void spoil(std::string cause) { spoiled_ = std::move(cause); }
  // Another reader could not get the entries after this one. The next scrub() looks there.
  void suspect(Index after) { suspected_ = after; }
  // While there are any, every chore fails. A write first puts in the patches that have come.
  [[nodiscard]] Holes& holes() { return holes_; }
  [[nodiscard]] bool wants_inspection() const { return missed_ || spoiled_ || holes_.count() > 0; }

  // ---- Chores ----
  // Makes, repairs or upgrades the files, makes them durable, and checks all of the archive.
  void begin();
  // It is durable if the log's path leads to a synced file with it, and with all that came before.
  void write(const Write& write);
  // Does without a write what that would do about a missing or altered file.
  void inspect();
  // After either: checks the next part of the log and of the archive. Damage is left to the next
  // chore.
  void scrub();

  // Before a chore: hands it what read() has found.
  void prepare();
  [[nodiscard]] Settlement settle();

 private:
  struct Miss {
    FileWindow* file = nullptr;
    ByteRange range;
  };

  // Files that were changed may be in the middle of a restore. Damaged ones may look sound.
  enum class Loss : uint8_t { kChanged, kDamaged };

  LogKeeper(DurableLog::Options options, ClaimDirectory claim)
      : options_(std::move(options)), claim_(std::move(claim)) {}

  template <class T>
  [[nodiscard]] Result<T> defer_failure(Result<T> read, FileWindow& file);
  [[nodiscard]] Result<> reopen();
  [[nodiscard]] Result<> examine();
  [[nodiscard]] Result<> mend();
  [[nodiscard]] Result<> check_whole() const;
  [[nodiscard]] Result<> give_up_on(const Miss& miss, std::string_view cause);
  [[nodiscard]] Result<> store(DurableLog& log, const Write& write);
  [[nodiscard]] Result<> rebase(DurableLog& log, const Write& write);
  void check_archive(StoredLog& log);
  [[nodiscard]] Result<> secure(DurableLog& log);
  [[nodiscard]] Result<> put_back(DurableLog& log);
  [[nodiscard]] Result<std::unique_ptr<StoredLog>> look();
  [[nodiscard]] Result<> yield_to(const StoredLog* found, const Recovered& held);
  [[nodiscard]] Result<> clear_way(const Recovered& held);
  [[nodiscard]] Result<bool> go_on_in(const StoredLog* found);
  [[nodiscard]] bool can_read_files() const;
  [[nodiscard]] Result<> turn_to_path();
  [[nodiscard]] Result<> confirm_damage(std::string_view cause);
  void end_chore(const Result<>& outcome);
  [[nodiscard]] Result<> fetch(const Miss& miss);
  [[nodiscard]] Result<> settle_doubt();
  [[nodiscard]] Result<> lose(std::string_view cause, Loss loss = Loss::kDamaged);

  DurableLog::Options options_;
  ClaimDirectory claim_;

  // ---- Changed only between chores ----
  std::unique_ptr<DurableLog> log_;
  std::unique_ptr<StoredLog> unopened_;  // what there is to read, until it can be written
  bool found_sound_ = false;             // unopened_ was, before the owner read from it
  bool waits_ = true;
  Succession succession_;

  // ---- The owner's ----
  std::optional<Miss> missed_;
  std::optional<std::string> spoiled_;  // why an entry could not be read
  std::optional<Index> suspected_;
  Holes holes_;

  // ---- The chore's ----
  struct Chore {
    std::optional<Miss> fetch;
    std::optional<std::string> spoiled;
    std::optional<Index> suspected;
    std::vector<Index> holes;  // that were known before
    std::vector<Stretch> patches;
    bool mended = false;
    std::vector<StoredArchive::Block> bad_blocks;
    std::unique_ptr<DurableLog> opened;
    std::optional<std::string> damage;
    std::optional<Miss> unread;  // by the scrub
    bool uncached = false;
    bool stranded = false;  // the open files could not be checked, opened or put back
    bool wrote = false;
    bool appended = false;
    Settlement settlement;
  };
  Chore chore_;
  Scrubber scrubber_{options_.salt};
  std::optional<Miss> doubted_;   // a read of it has failed
  unsigned refusals_ = 0;         // since then, while the disk took writes
  unsigned refused_endings_ = 0;  // in a row, likewise
  bool failing_ = false;
  unsigned strandings_ = 0;                           // in a row, with no such log at the path
  bool has_pardoned_ = false;                         // damage that a second reading did not show
  std::optional<uint64_t> better_end_;                // of a better log, at the last look
  std::optional<std::chrono::nanoseconds> began_at_;  // by the clock of its first file system
  std::optional<Loss> loss_;                          // until the files have been set aside
  // Closing a deleted file can block, so the next chore does it.
  std::vector<std::shared_ptr<void>> discarded_;
};

}  // namespace pset
