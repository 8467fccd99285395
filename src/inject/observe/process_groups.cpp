// Tells the warden of each new process group, which would otherwise outlive a kill of all of pset.
#include <sys/prctl.h>
#include <unistd.h>

#include "inject/common/report.hpp"

namespace pset::mend {
namespace {

PSET_NEXT(setpgid);
PSET_NEXT(setsid);
PSET_NEXT(daemon);

int tell_of_group(int result) {
  if (result >= 0 && ::getpgrp() == ::getpid()) tell(Report::Kind::kLeadsGroup);
  return result;
}

// posix_spawn and static wrappers make groups unseen. A rank's first process is tied already, and
// is known by its signal for the warden's death.
[[gnu::constructor]] void begin() {
  int at_parents_death = 0;
  ::prctl(PR_GET_PDEATHSIG, &at_parents_death);
  if (at_parents_death != SIGKILL) tell_of_group(0);
}

}  // namespace

PSET_EXPORTED int setpgid(pid_t pid, pid_t group) noexcept {
  return tell_of_group(next_setpgid()(pid, group));
}

PSET_EXPORTED int setpgrp() noexcept { return setpgid(0, 0); }

PSET_EXPORTED pid_t setsid() noexcept { return tell_of_group(next_setsid()()); }

PSET_EXPORTED int daemon(int keeps_folder, int keeps_streams) noexcept {
  return tell_of_group(next_daemon()(keeps_folder, keeps_streams));
}

}  // namespace pset::mend
