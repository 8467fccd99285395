#include "launch/old_mpich.hpp"

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <sstream>

namespace pset::launch {
namespace {

// A program names its libraries near its start.
constexpr size_t kHeadBytes = size_t{4} << 20;

bool is_linked_to_old_mpich(const std::filesystem::path& file) {
  std::error_code missing;
  if (!is_regular_file(file, missing)) return false;
  std::string head(std::min(file_size(file, missing), kHeadBytes), '\0');
  std::ifstream(file, std::ios::binary).read(head.data(), std::ssize(head));
  const auto names = [&](const char* library) { return head.find(library) != std::string::npos; };
  // Other builds are called libmpi. AddressSanitizer refuses to start behind a preloaded library.
  return head.starts_with("\177ELF") && !names("libasan.so") &&
         (names("libmpich.so.12") || names("libmpichfort.so.12"));
}

bool names_old_mpich(const std::string& word) {
  if (word.find('/') != std::string::npos) return is_linked_to_old_mpich(word);
  const char* path = std::getenv("PATH");
  std::istringstream folders(path == nullptr ? "" : path);
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (is_linked_to_old_mpich(std::filesystem::path(folder) / word)) return true;
  }
  return false;
}

// An argument may be a whole shell command.
bool mentions_old_mpich(const std::string& argument) {
  std::istringstream words(argument);
  for (std::string word; words >> word;) {
    if (word != argument && names_old_mpich(word)) return true;
  }
  return names_old_mpich(argument);
}

}  // namespace

bool uses_old_mpich(std::span<const Program> programs) {
  return std::ranges::any_of(programs, [](const Program& program) {
    return std::ranges::any_of(program.arguments, mentions_old_mpich);
  });
}

}  // namespace pset::launch
