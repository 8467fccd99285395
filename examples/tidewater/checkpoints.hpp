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

  // `writer` is the id of this process.
  Checkpoints(std::filesystem::path directory, uint32_t writer);

  void save(const Key& key, std::span<const double> field) const;
  void load(const Key& key, std::span<double> field) const;

 private:
  std::filesystem::path path(const Key& key) const;

  std::filesystem::path directory_;
  uint32_t writer_;
};

}  // namespace tidewater
