#include "checkpoints.hpp"

#include <fmt/format.h>

#include <fstream>
#include <system_error>
#include <utility>

namespace tidewater {

Checkpoints::Checkpoints(std::filesystem::path directory, uint32_t writer)
    : directory_(std::move(directory)), writer_(writer) {
  std::filesystem::create_directories(directory_);
}

void Checkpoints::save(const Key& key, std::span<const double> field) const {
  const auto partial = directory_ / fmt::format("partial.{}", writer_);
  std::ofstream file(partial, std::ios::binary);
  file.write(reinterpret_cast<const char*>(field.data()), std::ssize(std::as_bytes(field)));
  file.close();
  if (!file) {
    throw std::system_error(errno, std::generic_category(), "can't write " + partial.string());
  }
  std::filesystem::rename(partial, path(key));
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
