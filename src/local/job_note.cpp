#include "local/job_note.hpp"

#include <fstream>
#include <sstream>

#include "base/fixed.hpp"
#include "base/hash.hpp"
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
  std::ifstream file(path, std::ios::binary);
  if (!file) return fail(PSET_NOT_FOUND, "cannot read {}", path.string());
  std::ostringstream content;
  content << file.rdbuf();
  const std::string_view bytes = content.view();
  if (bytes.size() < kChecksumBytes ||
      load_fixed<uint64_t>(bytes, 0) != hash_bytes(bytes.substr(kChecksumBytes))) {
    return fail(PSET_SYSTEM_ERROR, "{} is damaged", path.string());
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
  return intent == Intent::kTakePart ? check_uncontested(dir, caller) : Result<>();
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
  std::ofstream(dir / kContestedName, std::ios::app) << caller.name() << '\n';
}

Result<Descriptor> connect_to_job(const fs::path& dir, std::string_view socket,
                                  const JobClaim& caller, Intent intent) {
  return connect_at(dir, socket).and_then([&](Descriptor connected) {
    return check_job(dir, caller, intent).map([&] { return std::move(connected); });
  });
}

}  // namespace pset
