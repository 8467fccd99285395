#include "cli/run/program_exits.hpp"

#include <fcntl.h>
#include <sys/prctl.h>

#include "cli/failure.hpp"
#include "cli/run/child.hpp"
#include "launch/environment.hpp"

namespace pset::cli {
namespace {

std::string library_path() { return program_beside_us("pset-exits.so"); }

std::string exported(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

}  // namespace

ProgramExits::ProgramExits()
    : reports_(must(launch::Reports::open())),
      library_(open(library_path().c_str(), O_RDONLY | O_CLOEXEC)) {}

void ProgramExits::prepare(launch::Variables& variables) const {
  std::string path = library_path();
  if (!library_) throw Failure(PSET_SYSTEM_ERROR, "cannot read {}, which is part of pset", path);
  // $LD_PRELOAD can't hold a space or a colon, and ld.so expands a dollar sign.
  if (path.find_first_of(" :$") != std::string::npos) path = launch::path_of(library_);
  variables["LD_PRELOAD"] = exported("LD_PRELOAD") + ":" + path;
  // Or else AddressSanitizer refuses to start behind a preloaded library.
  variables["ASAN_OPTIONS"] = "verify_asan_link_order=0:" + exported("ASAN_OPTIONS");
  variables[launch::kLauncherVariable] = reports_.setting(0, 0);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
}

bool ProgramExits::collect(const std::vector<launch::Exit>& orphans) {
  const auto reports = reports_.take();
  for (const auto& [sender, report] : reports) {
    if (report.kind == launch::Report::Kind::kReaped)
      reaped_[report.child] = launch::Exit::from_wait(report.child, report.value);
  }
  for (const launch::Exit& exit : orphans) reaped_[exit.pid] = exit;
  return !reports.empty() || !orphans.empty();
}

void ProgramExits::match(const supervision::Rank& rank) {
  for (const supervision::Program& program : rank.programs) {
    const auto found = reaped_.find(program.pid);
    if (found == reaped_.end() || matched_.contains(program.process)) continue;
    if (getsid(program.pid) == rank.session) {
      reaped_.erase(found);  // an earlier process had the program's id
    } else {
      matched_[program.process] = found->second;
    }
  }
}

std::optional<launch::Exit> ProgramExits::of(const supervision::Program& program) const {
  if (program.wait_status) return launch::Exit::from_wait(program.pid, *program.wait_status);
  const auto found = matched_.find(program.process);
  return found == matched_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace pset::cli
