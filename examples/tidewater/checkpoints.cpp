#include "checkpoints.hpp"

#include <fmt/format.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <fstream>
#include <system_error>
#include <utility>
#include <vector>

namespace tidewater {

Checkpoints::Checkpoints(std::filesystem::path directory, std::string writer)
    : directory_(std::move(directory)), writer_(std::move(writer)) {
  std::filesystem::create_directories(directory_);
}

void Checkpoints::save(const Key& key, std::span<const double> field) const {
  const uint64_t digest = XXH64(field.data(), field.size_bytes(), 0);
  std::vector<std::byte> bytes(std::as_bytes(field).begin(), std::as_bytes(field).end());
  const auto trailer = std::as_bytes(std::span(&digest, 1));
  bytes.insert(bytes.end(), trailer.begin(), trailer.end());
  write(path(key), bytes);
}

void Checkpoints::mark_complete(int64_t step) const {
  const std::string line = fmt::format("{}\n", step);
  write(directory_ / "complete", std::as_bytes(std::span(line)));
}

int64_t Checkpoints::last_complete() const {
  const auto mark = directory_ / "complete";
  if (!std::filesystem::exists(mark)) return 0;
  int64_t step = 0;
  if (!(std::ifstream(mark) >> step) || step < 0) {
    throw std::runtime_error("can't read a step from " + mark.string());
  }
  return step;
}

void Checkpoints::write(const std::filesystem::path& target,
                        std::span<const std::byte> bytes) const {
  const auto partial = directory_ / fmt::format("partial.{}", writer_);
  std::ofstream file(partial, std::ios::binary);
  file.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  file.close();
  if (!file) {
    throw std::system_error(errno, std::generic_category(), "can't write " + partial.string());
  }
  std::filesystem::rename(partial, target);
}

void Checkpoints::load(const Key& key, std::span<double> field) const {
  uint64_t digest = 0;
  if (std::filesystem::file_size(path(key)) != field.size_bytes() + sizeof digest) {
    throw std::runtime_error(path(key).string() +
                             " is cut short, or was written for another number of ranks");
  }
  std::ifstream file(path(key), std::ios::binary);
  file.read(reinterpret_cast<char*>(field.data()), std::ssize(std::as_bytes(field)));
  file.read(reinterpret_cast<char*>(&digest), sizeof digest);
  if (!file) throw std::runtime_error("can't read " + path(key).string());
  if (digest != XXH64(field.data(), field.size_bytes(), 0))
    throw std::runtime_error(path(key).string() + " is damaged");
}

std::filesystem::path Checkpoints::path(const Key& key) const {
  return directory_ / fmt::format("{}.{}.{}", key.component, key.rank, key.step);
}

}  // namespace tidewater
