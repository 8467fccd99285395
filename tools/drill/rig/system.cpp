#include "rig/system.hpp"

#include <atomic>
#include <fstream>
#include <future>
#include <sstream>
#include <vector>

namespace pset::drill {
namespace {

constexpr size_t kMostThreads = 8;
constexpr size_t kLeastWorkForThread = 16;
constexpr size_t kTailBytes = 600;

}  // namespace

void write_file(const std::filesystem::path& file, std::string_view text) {
  std::ofstream out(file, std::ios::binary);
  checked(out << text << std::flush ? 0 : -1, "write " + file.string());
}

std::string tail_of(const std::filesystem::path& file) {
  std::ostringstream buffer;
  buffer << std::ifstream(file).rdbuf();
  std::string text = buffer.str();
  text.erase(text.find_last_not_of('\n') + 1);
  return text.substr(text.size() - std::min(text.size(), kTailBytes));
}

std::filesystem::path program_folder() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path();
}

void parallel_for(size_t count, const std::function<void(size_t)>& work) {
  std::atomic<size_t> next = 0;
  const auto drain = [&] {
    for (size_t index = next++; index < count; index = next++) work(index);
  };
  std::vector<std::future<void>> others;
  while (others.size() + 1 < std::min(kMostThreads, count / kLeastWorkForThread)) {
    others.push_back(std::async(std::launch::async, drain));
  }
  drain();
  for (auto& other : others) other.get();
}

}  // namespace pset::drill
