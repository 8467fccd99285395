#include "launch/libraries.hpp"

#include <sys/mman.h>
#include <sys/wait.h>

#include <regex>
#include <set>

#include "base/files.hpp"
#include "launch/environment.hpp"

namespace pset::launch {
namespace {

constexpr int kFirstModernMinor = 13;  // PMIx 5.0 is libpmix.so.2.13

std::string libraries_of(const Program& program) {
  const Descriptor listing(memfd_create("ldd", MFD_CLOEXEC));
  const Result<pid_t> pid = find_program(program.file).and_then([&](const std::string& path) {
    return spawn(
        {.arguments = {"ldd", path}, .descriptors = {{0, -1}, {1, listing.get()}, {2, -1}}});
  });
  if (pid) waitpid(*pid, nullptr, 0);
  return read_text_file(path_of(listing)).value_or("");
}

// $LD_PRELOAD can't hold a space or a colon.
std::string path_in(std::string_view listing, const std::string& library) {
  std::cmatch found;
  std::regex_search(listing.begin(), listing.end(), found,
                    std::regex("\\t" + library + R"(\.so\.\d+ => (/[^ :]+) \()"));
  return found.str(1);
}

}  // namespace

std::string modern_pmix_in(std::string_view listing) {
  const std::string pmix = path_in(listing, "libpmix");
  std::error_code missing;
  const std::string file = std::filesystem::canonical(pmix, missing).filename();
  std::smatch version;
  if (!std::regex_match(file, version, std::regex(R"(libpmix\.so\.2\.(\d{1,4})\..*)")) ||
      std::stoi(version[1]) < kFirstModernMinor) {
    return "";
  }
  return pmix + ' ' + path_in(listing, "libhwloc");
}

std::string modern_pmix_of(const std::vector<Program>& programs) {
  std::set<std::string> found;
  for (const Program& program : programs) found.insert(modern_pmix_in(libraries_of(program)));
  return found.size() == 1 ? *found.begin() : "";
}

}  // namespace pset::launch
