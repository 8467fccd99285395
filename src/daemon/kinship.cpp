#include "daemon/kinship.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <string>

#include "base/descriptor.hpp"

namespace pset {
namespace {

std::string status_of(pid_t pid) {
  const std::string path = "/proc/" + std::to_string(pid) + "/status";
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  std::array<char, 4096> part{};
  for (ssize_t size = 0; (size = ::read(file.get(), part.data(), part.size())) > 0;)
    text.append(part.data(), size);
  return text;
}

// A tab comes before each.
std::vector<pid_t> numbers_after(const std::string& text, std::string_view key, pid_t otherwise) {
  const size_t found = text.find(key);
  if (found == std::string::npos) return {otherwise};
  std::vector<pid_t> numbers;
  for (const char* next = &text[found + key.size()]; *next == '\t';)
    next = std::from_chars(next + 1, text.data() + text.size(), numbers.emplace_back()).ptr;
  return numbers;
}

}  // namespace

Kinship Kinship::of(pid_t pid) {
  if (pid <= 0) return {{0}, {0}};
  const std::string status = status_of(pid);
  return {numbers_after(status, "\nNSpid:", pid), numbers_after(status, "\nNSsid:", ::getsid(pid)),
          numbers_after(status, "\nPPid:", 0).at(0)};
}

}  // namespace pset
