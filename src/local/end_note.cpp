#include "local/end_note.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <cstdio>

#include "base/descriptor.hpp"
#include "base/files.hpp"

namespace pset {
namespace {

constexpr size_t kMaxBytes = 16;

}  // namespace

void leave_end_note(const std::filesystem::path& dir, int32_t job_status) {
  const Descriptor note(::open((dir / kEndNoteName).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (note) ::dprintf(note.get(), "%d\n", job_status);
}

void remove_end_note(const std::filesystem::path& dir) { ::unlink((dir / kEndNoteName).c_str()); }

std::optional<int32_t> read_end_note(const std::filesystem::path& dir) {
  if (::access((dir / "log").c_str(), F_OK) != 0) return std::nullopt;
  const std::string text = read_text_file(dir / kEndNoteName, kMaxBytes).value_or("");
  int32_t status = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), status);
  if (error != std::errc{} || *rest != '\n') return std::nullopt;
  return status;
}

}  // namespace pset
