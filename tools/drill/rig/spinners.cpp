#include "rig/spinners.hpp"

#include <sched.h>

#include "rig/system.hpp"

namespace pset::drill {
namespace {

void spin_on(const std::stop_token& stop, int core) {
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(core, &only);
  sched_setaffinity(0, sizeof only, &only);
  while (!stop.stop_requested()) {
  }
}

}  // namespace

Spinners::Spinners() {
  cpu_set_t allowed;
  checked(sched_getaffinity(0, sizeof allowed, &allowed), "list the cores");
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) threads_.emplace_back(spin_on, core);
  }
}

}  // namespace pset::drill
