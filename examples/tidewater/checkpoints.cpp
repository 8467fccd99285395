#include "checkpoints.hpp"

#include <fmt/format.h>
#define XXH_INLINE_ALL
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <memory>
#include <system_error>
#include <utility>
#include <vector>

namespace tidewater {
namespace {

constexpr std::string_view kMark = "complete.";  // and the step

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

[[noreturn]] void fail_to_write(const std::filesystem::path& path) {
  throw std::system_error(errno, std::generic_category(), "can't write " + path.string());
}

File open(const std::filesystem::path& path, const char* mode) {
  File file(std::fopen(path.c_str(), mode), std::fclose);
  if (!file) fail_to_write(path);
  return file;
}

void sync(const File& file, const std::filesystem::path& path) {
  if (std::fflush(file.get()) != 0) fail_to_write(path);
  // Some file systems can't sync a folder.
  if (::fsync(::fileno(file.get())) != 0 && errno != EINVAL) fail_to_write(path);
}

}  // namespace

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
  write(directory_ / fmt::format("{}{}", kMark, step), std::as_bytes(std::span(line)));
}

int64_t Checkpoints::last_complete() const {
  int64_t last = 0;
  for (const auto& file : std::filesystem::directory_iterator(directory_)) {
    const std::string name = file.path().filename();
    // In pset 0.3 and before there was only one mark.
    if (!name.starts_with(kMark) && name != "complete") continue;
    int64_t step = 0;
    if (!(std::ifstream(file.path()) >> step) || step < 0) {
      throw std::runtime_error("can't read a step from " + file.path().string());
    }
    last = std::max(last, step);
  }
  return last;
}

void Checkpoints::write(const std::filesystem::path& target,
                        std::span<const std::byte> bytes) const {
  const auto partial = directory_ / fmt::format("partial.{}", writer_);
  {
    const File file = open(partial, "w");
    if (std::fwrite(bytes.data(), bytes.size(), 1, file.get()) != 1) fail_to_write(partial);
    sync(file, partial);
  }
  std::filesystem::rename(partial, target);
  sync(open(directory_, "r"), directory_);  // or a power cut could keep the mark and lose this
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
