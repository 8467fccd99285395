// Restart files, in a directory that all processes share.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>

namespace tidewater {

// A file's name is its component, rank and step, so a spare finds what its predecessor wrote. Its
// content depends on nothing else and it appears whole, so a writer that dies half-way, or one that
// has been evicted without knowing it, does no harm. Files are never deleted.
class Checkpoints {
 public:
  struct Key {
    std::string component;
    uint32_t rank;
    int64_t step;
  };

  // No other process, of any job, has the same `writer`.
  Checkpoints(std::filesystem::path directory, std::string writer);

  void save(const Key& key, std::span<const double> field) const;
  void load(const Key& key, std::span<double> field) const;

  // Notes that every rank has saved `step`, for those who have no survivor to tell them. Each
  // step has a mark of its own, so that one who has been evicted can't set the folder back.
  void mark_complete(int64_t step) const;
  // The highest step that this job or an earlier one has marked; 0 if there is none.
  int64_t last_complete() const;

 private:
  void write(const std::filesystem::path& target, std::span<const std::byte> bytes) const;
  std::filesystem::path path(const Key& key) const;

  std::filesystem::path directory_;
  std::string writer_;
};

}  // namespace tidewater
