// What checkpoints in memory need of those on disk, which src/flush has. Any thread may call.
#pragma once

#include <filesystem>
#include <functional>

#include "keep/store.hpp"

namespace pset::keep {

class DiskTier {
 public:
  // A world that has no checkpoint in memory, as one node has it.
  struct Restart {
    Version world;
    uint32_t size = 0;
    std::map<uint32_t, Role> roles;  // by rank
    std::filesystem::path homes;
    bool is_last_chance = false;  // one more crash would end the job
    uint32_t max_rejections = 0;  // as in FlushTerms
  };
  // A wait asks this about ten times a second, and fails with its error.
  using Patience = std::function<Result<>()>;

  DiskTier() = default;
  DiskTier(const DiskTier&) = delete;
  DiskTier& operator=(const DiskTier&) = delete;
  virtual ~DiskTier() = default;

  // An attempt begins, with these ranks on this node.
  virtual void begin(Version world, const std::map<uint32_t, Role>& ranks) = 0;
  // The store is about to drop the part. If a flush may need it, its folder is taken away.
  virtual void hold(const Part& part) = 0;
  // Fills each home's `last`, waits for the whole world, and gives the checkpoint's number.
  [[nodiscard]] virtual Result<std::optional<int64_t>> restore(const Restart& restart,
                                                               const Patience& patience) = 0;
  // Has that commit or a later one flushed, and gives its number.
  [[nodiscard]] virtual Result<int64_t> await_flush(CheckpointId id, const Patience& patience) = 0;
  // Has that commit or a later one flushed at once, and again after each failure. It does not wait.
  virtual void hurry(CheckpointId id) = 0;

  // The launcher will leave. From now on, each commit of which it has files is flushed at once.
  virtual void note_danger() = 0;
  // For a launcher that is about to exit, and whose ranks' seals are settled: true while it must
  // stay for a flush.
  [[nodiscard]] virtual bool is_awaited() = 0;
  // The launcher leaves without waiting any longer. If the disk lacks a commit, a line says so.
  virtual void give_up(std::string_view why) = 0;
  // Whether it has work in the folder, or files that a flush may need.
  [[nodiscard]] virtual bool is_at_work() const = 0;
  // For the user.
  [[nodiscard]] virtual std::vector<std::string> take_lines() = 0;
};

}  // namespace pset::keep
