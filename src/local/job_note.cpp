#include "local/job_note.hpp"

#include <fcntl.h>

#include <cstdio>
#include <fstream>

#include "base/fixed.hpp"
#include "base/hash.hpp"
#include "base/own_folder.hpp"
#include "local/unix_socket.hpp"

namespace pset {
namespace {

namespace fs = std::filesystem;

constexpr size_t kChecksumBytes = sizeof(uint64_t);

bool fits(const JobClaim& caller, const JobNote& note) {
  if (!caller.chosen.empty()) return caller.chosen == note.identity.name;
  // Daemons that were started through ssh know nothing of the scheduler.
  return caller.scheduled.empty() || note.scheduled.empty() || caller.scheduled == note.scheduled ||
         caller.scheduled == note.identity.name;
}

bool is_contested_by(const fs::path& dir, const std::string& name) {
  std::ifstream names(dir / kContestedName);
  for (std::string line; std::getline(names, line);) {
    if (line == name) return true;
  }
  return false;
}

}  // namespace

std::string format_job_note(const JobNote& note) {
  const std::string body = encode(note);
  std::string bytes;
  append_fixed(bytes, hash_bytes(body));
  return bytes + body;
}

Result<JobNote> read_job_note(const fs::path& dir) {
  const fs::path path = dir / kJobNoteName;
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

Result<> check_job(const fs::path& dir, const JobClaim& caller, Intent intent) {
  if (const Result<JobNote> note = read_job_note(dir); note && !fits(caller, *note)) {
    const std::string& name = note->identity.name;
    return fail(PSET_CONFLICT, "{} belongs to {}, and this is {}; if that one is meant, {}",
                dir.string(), describe_job(name), describe_job(caller.name()),
                name.empty() ? "unset PSET_JOB" : fmt::format("set PSET_JOB={:?}", name));
  }
  if (intent == Intent::kLook) return {};
  const Result<Descriptor> folder = open_own_folder(dir);
  if (!folder && folder.error().status != PSET_NOT_FOUND) return tl::unexpected(folder.error());
  return check_uncontested(dir, caller);
}

Result<> check_uncontested(const fs::path& dir, const JobClaim& caller) {
  if (!is_contested_by(dir, caller.name())) return {};
  return fail(PSET_CONFLICT,
              "a second job has tried to use {}, and this may be part of either; give that job "
              "a directory of its own, and then remove {}",
              dir.string(), (dir / kContestedName).string());
}

void contest(const fs::path& dir, const JobClaim& caller) {
  if (!check_job(dir, caller, Intent::kTakePart)) return;
  const Result<Descriptor> folder = open_own_folder(dir);
  if (!folder) return;
  const Descriptor names = open_in(*folder, kContestedName, O_WRONLY | O_CREAT | O_APPEND);
  if (names) ::dprintf(names.get(), "%s\n", caller.name().c_str());
}

Result<Descriptor> connect_to_job(const fs::path& dir, std::string_view socket,
                                  const JobClaim& caller, Intent intent) {
  return connect_at(dir, socket).and_then([&](Descriptor connected) {
    return check_job(dir, caller, intent).map([&] { return std::move(connected); });
  });
}

}  // namespace pset
