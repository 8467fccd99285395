// Writing DIR/log. The caller must hold the directory's lock.
#pragma once

#include <filesystem>
#include <memory>

#include "storage/stored_log.hpp"

namespace pset {

class DurableLog {
 public:
  struct Options {
    std::filesystem::path dir;
    Address owner;      // a log with records in it is refused to any other address
    uint64_t salt = 0;  // random, for a new file
    // After a failed append: what synced_bytes() was. The file is cut back to that, and must then
    // take a record and sync it.
    std::optional<uint64_t> resume_at;
    // Whether to write room ahead of the records, which makes a sync cheaper on a journalling file
    // system. By default it does, unless in_memory().
    std::optional<bool> makes_room;
  };

  // Makes the file if it is missing, and cuts a torn tail. A damaged file is kept under another
  // name, and its intact beginning becomes a log that is not `readable`. All that the log then
  // holds is durable.
  [[nodiscard]] static Result<std::unique_ptr<DurableLog>> open(const Options& options);

  [[nodiscard]] StoredLog& stored() { return *stored_; }
  [[nodiscard]] uint64_t synced_bytes() const { return stored_->end().offset; }
  // Empty, or what open() did about damage.
  [[nodiscard]] const std::string& repair_note() const { return repair_note_; }
  // Whether the file system keeps files in memory only, so that a sync has nothing to wait for.
  [[nodiscard]] bool in_memory() const;

  // An append in three steps. sync() alone blocks, and may run on another thread while stored() is
  // read. If it fails, the only thing left to do is to open the log again.
  void prepare(const Write& write);
  [[nodiscard]] Result<> sync();
  void finish();
  // All three.
  [[nodiscard]] Result<> append(const Write& write);

 private:
  DurableLog(std::filesystem::path path, Descriptor file, std::unique_ptr<StoredLog> stored)
      : path_(std::move(path)), file_(std::move(file)), stored_(std::move(stored)) {}

  [[nodiscard]] Result<> make_room();

  std::filesystem::path path_;
  Descriptor file_;
  std::unique_ptr<StoredLog> stored_;
  std::string repair_note_;
  log_format::EncodedRecord prepared_;
  bool makes_room_ = false;
  uint64_t room_end_ = 0;  // long records may have gone past it
};

}  // namespace pset
