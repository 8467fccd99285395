#include "checkpoints.hpp"

#include <fmt/format.h>

#include <fstream>
#include <system_error>
#include <utility>

namespace tidewater {

Checkpoints::Checkpoints(std::filesystem::path directory, std::string writer)
    : directory_(std::move(directory)), writer_(std::move(writer)) {
  std::filesystem::create_directories(directory_);
}

void Checkpoints::save(const Key& key, std::span<const double> field) const {
  write(path(key), std::as_bytes(field));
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
  if (std::filesystem::file_size(path(key)) != field.size_bytes()) {
    throw std::runtime_error(path(key).string() + " was written for another number of ranks");
  }
  std::ifstream file(path(key), std::ios::binary);
  file.read(reinterpret_cast<char*>(field.data()), std::ssize(std::as_bytes(field)));
  if (!file) throw std::runtime_error("can't read " + path(key).string());
}

std::filesystem::path Checkpoints::path(const Key& key) const {
  return directory_ / fmt::format("{}.{}.{}", key.component, key.rank, key.step);
}

}  // namespace tidewater
