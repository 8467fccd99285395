#include "launch/libraries.hpp"

#include <sys/mman.h>
#include <sys/wait.h>

#include <regex>
#include <set>

#include "base/files.hpp"
#include "launch/environment.hpp"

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

}  // namespace pset::launch
