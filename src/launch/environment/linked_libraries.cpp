#include "launch/environment/linked_libraries.hpp"
#include <fcntl.h>
#include <link.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <algorithm>
#include <cstring>
#include <regex>
#include <set>
#include "base/descriptor.hpp"
#include "base/files.hpp"
#include "launch/environment/mpi_settings.hpp"

namespace pset::launch {
namespace {

constexpr int kFirstModernPmix = 13;    // PMIx 5.0 is libpmix.so.2.13
constexpr int kFirstLongLineMpich = 4;  // MPICH 4.2 is libmpi.so.12.4

const std::string& libraries_of(const Program& program) {
  static std::map<std::string, std::string> listings;
  if (listings.contains(program.file)) return listings[program.file];
  const Descriptor listing(memfd_create("ldd", MFD_CLOEXEC));
  const Result<pid_t> pid = find_program(program.file).and_then([&](const std::string& path) {
    return spawn(
        {.arguments = {"ldd", path}, .descriptors = {{0, -1}, {1, listing.get()}, {2, -1}}});
  });
  if (pid) waitpid(*pid, nullptr, 0);
  return listings[program.file] = read_text_file(path_of(listing)).value_or("");
}

// $LD_PRELOAD can't hold a space or a colon.
std::string path_in(std::string_view listing, const std::string& library) {
  std::cmatch found;
  std::regex_search(listing.begin(), listing.end(), found,
                    std::regex("\\t" + library + R"(\.so\.\d+ => (/[^ :]+) \()"));
  return found.str(1);
}

// Whether the link leads to NAME.so.MAJOR.MINOR.*, with that major and at least that minor.
bool has_version(const std::string& library, int major, int least_minor) {
  std::error_code missing;
  const std::string file = std::filesystem::canonical(library, missing).filename();
  std::smatch version;
  return std::regex_match(file, version, std::regex(R"(\w+\.so\.(\d{1,4})\.(\d{1,4})\..*)")) &&
         std::stoi(version[1]) == major && std::stoi(version[2]) >= least_minor;
}

}  // namespace

std::string modern_pmix_in(std::string_view listing) {
  const std::string pmix = path_in(listing, "libpmix");
  return has_version(pmix, 2, kFirstModernPmix) ? pmix + ' ' + path_in(listing, "libhwloc") : "";
}

bool lacks_library(const Program& program) {
  return libraries_of(program).find(" => not found\n") != std::string::npos;
}

bool is_linked_to_open_mpi(const Program& program) {
  return !path_in(libraries_of(program), "libopen-pal").empty();
}

bool read_long_pmi_lines(const std::vector<Program>& programs) {
  return std::ranges::all_of(programs, [](const Program& program) {
    return has_version(path_in(libraries_of(program), "libmpi(?:ch)?"), 12, kFirstLongLineMpich);
  });
}

std::string modern_pmix_of(const std::vector<Program>& programs) {
  std::set<std::string> found;
  for (const Program& program : programs) found.insert(modern_pmix_in(libraries_of(program)));
  return found.size() == 1 ? *found.begin() : "";
}

bool has_library_note(const std::string& path) {
  constexpr std::string_view kOwner = "pset-mpi";  // see bindings/mpi/api.cpp
  constexpr size_t kMostNoteBytes = 1 << 16;
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const auto read_at = [&](size_t offset, void* to, size_t size) {
    return pread(file.get(), to, size, static_cast<off_t>(offset)) == static_cast<ssize_t>(size);
  };
  ElfW(Ehdr) head{};
  if (!read_at(0, &head, sizeof head) || std::memcmp(head.e_ident, ELFMAG, SELFMAG) != 0) {
    return false;
  }
  for (size_t number = 0; number < head.e_phnum; ++number) {
    ElfW(Phdr) segment{};
    if (!read_at(head.e_phoff + number * sizeof segment, &segment, sizeof segment)) return false;
    if (segment.p_type != PT_NOTE) continue;
    std::string notes(std::min<size_t>(segment.p_filesz, kMostNoteBytes), '\0');
    if (read_at(segment.p_offset, notes.data(), notes.size()) &&
        notes.find(kOwner) != std::string::npos) {
      return true;
    }
  }
  return false;
}

}  // namespace pset::launch
