#include "local/job_note.hpp"

#include <fcntl.h>

#include <fstream>
#include <sstream>

#include "base/fixed.hpp"
#include "base/hash.hpp"
#include "base/own_folder.hpp"
#include "base/text.hpp"
#include "local/admin_socket.hpp"
#include "local/end_note.hpp"
#include "local/unix_socket.hpp"

namespace pset {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kForAnEnd = "\tended";  // after a name in kContestedName
constexpr std::string_view kReleasedName = "job";  // of the note, up to release 0.4.0
constexpr Duration kTimeToAnswer = std::chrono::milliseconds(250);
constexpr size_t kChecksumBytes = sizeof(uint64_t);

// All that tells a caller whether it belongs, as digests.
struct Names {
  std::string name;
  std::string scheduled;
  bool wanted = false;
};

constexpr size_t kDigestLetters = 16;

std::string digest(std::string_view name) { return fmt::format("{:016x}", hash_bytes(name)); }

Names names_in(const JobNote& note) {
  return {digest(note.identity.name), digest(note.scheduled), note.wants_name};
}

std::optional<Names> read_brief_note(const fs::path& dir) {
  std::error_code missing;
  const std::string text = fs::read_symlink(dir / kBriefNoteName, missing);
  if (text.size() != 2 * kDigestLetters + 1) return std::nullopt;
  return Names{text.substr(0, kDigestLetters), text.substr(kDigestLetters, kDigestLetters),
               text.back() == '1'};
}

bool fits(const JobClaim& caller, const Names& job) {
  if (!caller.chosen.empty()) return digest(caller.chosen) == job.name;
  // Daemons that were started through ssh know nothing of the scheduler.
  const std::string scheduled = digest(caller.scheduled);
  return caller.scheduled.empty() || job.scheduled == digest("") || scheduled == job.scheduled ||
         scheduled == job.name;
}

// False if nothing there says whose the directory is.
Result<bool> check_name(const fs::path& dir, const JobClaim& caller, Intent intent) {
  if (caller.name().empty() && intent != Intent::kJoin) return true;
  Result<JobNote> note = read_job_note(dir);
  std::optional<Names> names = note ? std::nullopt : read_brief_note(dir);
  if (!note && !names) note = find_job_note(dir);
  if (note) names = names_in(*note);
  if (!names) return false;

  const bool must_give_it = intent == Intent::kJoin && names->wanted;
  if (must_give_it ? digest(caller.name()) == names->name : fits(caller, *names)) return true;
  const std::string remedy = !note ? "set PSET_JOB to its name"
                             : note->identity.name.empty()
                                 ? "unset PSET_JOB"
                                 : "set PSET_JOB=" + shell_word(note->identity.name);
  return fail(caller.name().empty() ? PSET_BAD_ARGUMENT : PSET_CONFLICT,
              "{} belongs to {}, and this is {}; if that one is meant, {}", dir.string(),
              note ? describe_job(note->identity.name) : "another job", describe_job(caller.name()),
              remedy);
}

Result<> check_intent(const fs::path& dir, const JobClaim& caller, Intent intent) {
  if (intent == Intent::kLook) return {};
  const Result<Descriptor> folder = open_own_folder(dir);
  // A failed disk shows no owner, and has no note to trust. Sockets have a check of their own.
  if (!folder && folder.error().status == PSET_BAD_ARGUMENT) return tl::unexpected(folder.error());
  return check_uncontested(dir, caller);
}

// The lines of the file, or of the link's text that takes its place on a full disk.
std::string read_contests(const fs::path& dir) {
  std::error_code no_link;
  std::string text = fs::read_symlink(dir / kContestedName, no_link);
  if (no_link) std::getline(std::ifstream(dir / kContestedName), text, '\0');
  return text;
}

bool lists(const std::string& contests, const std::string& name) {
  std::istringstream lines(contests);
  for (std::string line; std::getline(lines, line);) {
    if (line.ends_with(kForAnEnd)) line.resize(line.size() - kForAnEnd.size());
    if (line == name || line == digest(name)) return true;
  }
  return false;
}

// Not even a link could be made.
bool is_contested_blankly(const fs::path& dir) {
  std::error_code missing;
  return fs::file_size(dir / kContestedName, missing) == 0;
}

bool is_contested_by(const fs::path& dir, const std::string& name) {
  if (is_contested_blankly(dir)) return read_end_note(dir).has_value();
  return lists(read_contests(dir), name);
}

Result<JobNote> read_note_at(const fs::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!file) {
    const pset_status status = errno == ENOENT ? PSET_NOT_FOUND : PSET_SYSTEM_ERROR;
    return fail_errno("read " + path.string(), status);
  }
  const Result<std::string> content = read_small_file(file, path.string());
  if (!content) return tl::unexpected(content.error());
  const std::string_view bytes = *content;
  if (bytes.size() < kChecksumBytes ||
      load_fixed<uint64_t>(bytes, 0) != hash_bytes(bytes.substr(kChecksumBytes))) {
    return fail(PSET_NOT_FOUND, "{} is damaged", path.string());
  }
  return decode<JobNote>(bytes.substr(kChecksumBytes));
}

}  // namespace

Result<> leave_job_note(const Descriptor& folder, const JobNote& note) {
  const std::string body = encode(note);
  std::string bytes;
  append_fixed(bytes, hash_bytes(body));
  Result<> written = replace_in(folder, kJobNoteName, bytes + body);
  if (written) {
    ::unlinkat(folder.get(), std::string(kBriefNoteName).c_str(), 0);
  } else {
    const Names names = names_in(note);
    std::ignore = replace_by_link(
        folder, kBriefNoteName, fmt::format("{}{}{:d}", names.name, names.scheduled, names.wanted));
  }
  return written;
}

Result<JobNote> read_job_note(const fs::path& dir) {
  Result<JobNote> note = read_note_at(dir / kJobNoteName);
  if (note || note.error().status != PSET_NOT_FOUND) return note;
  Result<JobNote> released = read_note_at(dir / kReleasedName);
  return released ? released : note;
}

Result<JobNote> find_job_note(const fs::path& dir) {
  Result<JobNote> note = read_job_note(dir);
  if (note) return note;
  Result<JobNote> told =
      connect_at(dir, admin::kSocketName)
          .and_then([&](Descriptor socket) {
            return admin::exchange(std::move(socket), dir, kNoteBanner, "", kTimeToAnswer);
          })
          .and_then([](const std::string& bytes) { return decode<JobNote>(bytes); });
  return told ? told : note;
}

void adopt_job_note(const fs::path& dir) {
  if (read_note_at(dir / kReleasedName))
    ::rename((dir / kReleasedName).c_str(), (dir / kJobNoteName).c_str());
}

Result<> check_job(const fs::path& dir, const JobClaim& caller, Intent intent) {
  return check_name(dir, caller, intent).and_then([&](bool) {
    return check_intent(dir, caller, intent);
  });
}

Result<> check_uncontested(const fs::path& dir, const JobClaim& caller) {
  if (!is_contested_by(dir, caller.name())) return {};
  return fail(PSET_CONFLICT,
              "a second job has tried to use {}, and this may be part of either; give that job "
              "a directory of its own, and then remove {}",
              dir.string(), (dir / kContestedName).string());
}

bool is_contested(const fs::path& dir) {
  std::error_code missing;
  return fs::exists(fs::symlink_status(dir / kContestedName, missing));
}

void contest(const fs::path& dir, const JobClaim& caller, Obstacle obstacle) {
  const std::string contests = read_contests(dir);
  if (!check_name(dir, caller, Intent::kTakePart) || lists(contests, caller.name())) return;
  const Result<Descriptor> folder = open_own_folder(dir);
  if (!folder) return;
  const Descriptor names = open_in(*folder, kContestedName, O_WRONLY | O_CREAT | O_APPEND);
  const auto line_for = [&](const std::string& name) {
    return fmt::format("{}{}\n", name, obstacle == Obstacle::kAnEnd ? kForAnEnd : "");
  };
  const std::string line = line_for(caller.name());
  if (names && ::write(names.get(), line.data(), line.size()) == std::ssize(line)) return;
  std::ignore =
      replace_by_link(*folder, kContestedName, contests + line_for(digest(caller.name())));
}

void withdraw_contest(const fs::path& dir) {
  std::istringstream names(read_contests(dir));
  std::string rest;
  bool any = is_contested_blankly(dir);
  for (std::string line; std::getline(names, line);) {
    any = any || line.ends_with(kForAnEnd);
    if (!line.ends_with(kForAnEnd)) rest += line + '\n';
  }
  const Result<Descriptor> folder = open_own_folder(dir);
  if (!any || !folder) return;
  if (rest.empty()) {
    ::unlinkat(folder->get(), std::string(kContestedName).c_str(), 0);
  } else if (!replace_in(*folder, kContestedName, rest)) {
    std::ignore = replace_by_link(*folder, kContestedName, rest);
  }
}

Result<Descriptor> connect_to_job(const fs::path& dir, std::string_view socket,
                                  const JobClaim& caller, Intent intent) {
  return connect_at(dir, socket).and_then([&](Descriptor connected) {
    return check_name(dir, caller, intent)
        .and_then([&](bool known) -> Result<> {
          if (known) return check_intent(dir, caller, intent);
          // No wait would help a caller that has no descriptor to read the note with.
          if (!Descriptor(::fcntl(connected.get(), F_DUPFD_CLOEXEC, 0)))
            return fail_errno("read " + (dir / kJobNoteName).string());
          return fail(PSET_UNREACHABLE, "the daemon in {} has yet to say again which job it serves",
                      dir.string());
        })
        .map([&] { return std::move(connected); });
  });
}

}  // namespace pset
