#include "local/end_note.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>

#include "base/own_folder.hpp"

namespace pset {
namespace {

std::string ending_for(JobId job) { return fmt::format("\n{:016x}\n", job.value); }

}  // namespace

Result<> leave_end_note(const Descriptor& folder, EndNote note) {
  const std::string text = fmt::format("{}{}", note.status, ending_for(note.job));
  Result<> written = replace_in(folder, kEndNoteName, text);
  // A link's text needs no room on the disk.
  if (!written && ::symlinkat(text.c_str(), folder.get(), std::string(kEndNoteName).c_str()) == 0)
    return {};
  return written;
}

void remove_end_note(const std::filesystem::path& dir) { ::unlink((dir / kEndNoteName).c_str()); }

std::optional<int32_t> read_end_note(const std::filesystem::path& dir, JobId job) {
  const Result<Descriptor> folder = open_own_folder(dir);
  if (!folder || ::faccessat(folder->get(), "log", F_OK, 0) != 0) return std::nullopt;
  const Descriptor note = open_in(*folder, kEndNoteName, O_RDONLY);
  std::error_code missing;
  const std::string text =
      note ? read_small_file(note, kEndNoteName).value_or("")
           : std::filesystem::read_symlink(dir / kEndNoteName, missing).string();
  int32_t status = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), status);
  if (error != std::errc{} || *rest != '\n') return std::nullopt;
  if (job != JobId() && rest != ending_for(job)) return std::nullopt;
  return status;
}

}  // namespace pset
