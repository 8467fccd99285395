#include "local/end_note.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>

#include "base/address.hpp"
#include "base/own_folder.hpp"
#include "local/unix_socket.hpp"

namespace pset {
namespace {

constexpr std::string_view kReleasedName = "ended";  // up to release 0.4.0

std::string sign_for(Address address) { return "pset-has-ended-at-" + to_string(address); }

std::string ending_for(JobId job) { return fmt::format("\n{:016x}\n", job.value); }

// Of the file, or of the link that takes its place on a full disk.
std::string text_of(const std::filesystem::path& dir, const Descriptor& folder,
                    std::string_view name) {
  const Descriptor note = open_in(folder, name, O_RDONLY | O_NONBLOCK);
  std::error_code missing;
  return note ? read_small_file(note, name).value_or("")
              : std::filesystem::read_symlink(dir / name, missing).string();
}

// Without a job's id in its second line, a file of that name may be a user's.
std::string released_text(const std::filesystem::path& dir, const Descriptor& folder) {
  std::string text = text_of(dir, folder, kReleasedName);
  const size_t id_at = text.find_first_not_of("-0123456789");
  if (id_at == 0 || id_at == std::string::npos) return "";
  uint64_t id = 0;
  std::from_chars(text.data() + id_at + 1, text.data() + text.size(), id, 16);
  return text.substr(id_at) == ending_for(JobId(id)) ? text : "";
}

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

void adopt_end_note(const std::filesystem::path& dir) {
  const Result<Descriptor> folder = open_own_folder(dir);
  if (folder && !released_text(dir, *folder).empty())
    ::rename((dir / kReleasedName).c_str(), (dir / kEndNoteName).c_str());
}

std::optional<int32_t> read_end_note(const std::filesystem::path& dir, JobId job) {
  const Result<Descriptor> folder = open_own_folder(dir);
  if (!folder || ::faccessat(folder->get(), "log", F_OK, 0) != 0) return std::nullopt;
  std::string text = text_of(dir, *folder, kEndNoteName);
  if (text.empty()) text = released_text(dir, *folder);
  int32_t status = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), status);
  if (error != std::errc{} || *rest != '\n') return std::nullopt;
  if (job != JobId() && rest != ending_for(job)) return std::nullopt;
  return status;
}

bool holds_another_runs_end(const std::filesystem::path& dir, JobId meant) {
  return read_end_note(dir) && (meant == JobId() || !read_end_note(dir, meant));
}

void raise_end_sign(Address port) { raise_sign(sign_for(port)); }

bool has_end_sign(Address port) { return has_sign(sign_for(port)); }

}  // namespace pset
