// Writing DIR/log and its archive. The caller must hold the directory's lock.
#pragma once

#include <filesystem>
#include <memory>

#include "storage/archive_writer.hpp"
#include "storage/stored_log.hpp"

namespace pset {

class DurableLog {
 public:
  struct Options {
    std::filesystem::path dir;
    Address owner;      // a log with records in it is refused to any other address
    uint64_t salt = 0;  // random, for a new file
    // Whether to write room ahead of the records, which makes a sync cheaper on a journalling file
    // system. By default it does, unless the file system is in memory.
    std::optional<bool> makes_room;
    // The log is marked as this job's, and one that is marked as another's is refused.
    std::optional<JobIdentity> job;
  };

  // Makes the file if it is missing, and cuts a torn tail. A damaged file is kept under another
  // name, and its intact beginning becomes a log that is not `readable`. All that the log then
  // holds is durable. If an undamaged log is `known` from find(), it goes on with those files, even
  // if they have lost their names; another thread may read that log meanwhile.
  [[nodiscard]] static Result<std::unique_ptr<DurableLog>> open(const Options& options,
                                                                const StoredLog* known = nullptr);
  // What open() would begin with, or why it would refuse the file. It changes nothing.
  [[nodiscard]] static Result<std::unique_ptr<StoredLog>> find(const Options& options);
  // Gives whatever is in the files' places a name of its own, as open() does with a damaged log.
  [[nodiscard]] static Result<> set_aside(const std::filesystem::path& dir);

  [[nodiscard]] StoredLog& stored() { return *stored_; }
  [[nodiscard]] const HeldFile& file() const { return file_; }
  [[nodiscard]] uint64_t synced_bytes() const { return stored_->end().offset; }
  // Empty, or what open() did about damage.
  [[nodiscard]] const std::string& repair_note() const { return repair_note_; }

  // An append in three steps. The first two may run on another thread while stored() is read. One
  // that is not finished, for whatever reason, is undone by the next.
  void prepare(const Write& write);
  [[nodiscard]] Result<> sync();
  void finish();
  // All three.
  [[nodiscard]] Result<> append(const Write& write);

  // ---- These too may run on that thread, also between sync() and finish() ----
  // As a Write's `archive`, which comes before the rest of it.
  [[nodiscard]] Result<> add_to_archive(const Stretch& stretch);
  // Each stretch is to take the place of the block with those bounds. Returns the write with which
  // rebase() makes that so, and changes nothing else. It fails as that does.
  [[nodiscard]] Result<Write> patch_archive(const std::vector<Stretch>& patches);
  // In place of an append, for a write with a snapshot: a new log takes this one's place, durably.
  // put_back() undoes that. Fails with PSET_CONFLICT if this file is damaged.
  [[nodiscard]] Result<std::unique_ptr<DurableLog>> rebase(Write write) const;
  // As HeldFile's, for both files.
  [[nodiscard]] Result<bool> is_intact() const;
  [[nodiscard]] bool is_in_place() const;
  // It passes over bad sectors in the archive's patched blocks, and in those that end with one of
  // `holes`.
  [[nodiscard]] Result<> put_back(std::span<const Index> holes);
  [[nodiscard]] Result<> try_writing() const { return file_.try_writing(); }

 private:
  DurableLog(Options options, HeldFile file, std::unique_ptr<StoredLog> stored)
      : options_(std::move(options)), file_(std::move(file)), stored_(std::move(stored)) {}

  [[nodiscard]] static Result<std::unique_ptr<DurableLog>> hold(const Options& options,
                                                                std::unique_ptr<StoredLog> stored);
  [[nodiscard]] Result<> make_room();
  [[nodiscard]] Result<> undo();

  Options options_;
  HeldFile file_;
  std::optional<ArchiveWriter> archive_;
  std::unique_ptr<StoredLog> stored_;
  std::string repair_note_;
  log_format::EncodedRecord prepared_;
  bool unfinished_ = false;
  bool makes_room_ = false;
  uint64_t room_end_ = 0;  // long records may have gone past it
};

}  // namespace pset
