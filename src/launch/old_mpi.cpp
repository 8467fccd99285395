#include "launch/old_mpi.hpp"

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>

#include "launch/process.hpp"

namespace pset::launch {
namespace {

// A program names its libraries near its start.
constexpr size_t kHeadBytes = size_t{4} << 20;

constexpr std::array kOldLibraries{"libmpich.so.12", "libmpichfort.so.12", "libmpi.so.40",
                                   "libmpi_mpifh.so.40"};

// What a word of a command tells; the greatest decides.
enum class Clue : uint8_t { kNone, kOtherMpi, kOldMpi };

std::string head_of(const std::filesystem::path& file) {
  std::error_code missing;
  if (!is_regular_file(file, missing)) return "";
  std::string head(std::min(file_size(file, missing), kHeadBytes), '\0');
  std::ifstream(file, std::ios::binary).read(head.data(), std::ssize(head));
  return head;
}

bool names_old_mpi(std::string_view bytes) {
  return std::ranges::any_of(kOldLibraries, [&](const char* library) {
    return bytes.find(library) != std::string_view::npos;
  });
}

Clue clue_in(const std::string& word) {
  const bool is_path = word.find('/') != std::string::npos;
  const std::string head = head_of(is_path ? word : find_program(word).value_or(""));
  const auto names = [&](const char* library) { return head.find(library) != std::string::npos; };
  if (!head.starts_with("\177ELF")) return Clue::kNone;
  if (names_old_mpi(head)) return Clue::kOldMpi;
  return names("libmpi.so") || names("libmpi_mpifh.so") ? Clue::kOtherMpi : Clue::kNone;
}

}  // namespace

bool may_use_old_mpi(std::span<const Program> programs) {
  Clue clue = Clue::kNone;
  for (const Program& program : programs) {
    for (const std::string& argument : program.arguments) {
      clue = std::max(clue, clue_in(argument));
      std::istringstream words(argument);  // it may be a whole shell command
      for (std::string word; words >> word && word != argument;) {
        clue = std::max(clue, clue_in(word));
      }
    }
  }
  if (clue != Clue::kNone) return clue == Clue::kOldMpi;
  return names_old_mpi(head_of("/etc/ld.so.cache"));
}

}  // namespace pset::launch
