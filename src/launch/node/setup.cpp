#include "launch/node/setup.hpp"

#include <fcntl.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/file.h>

#include "launch/stdio/input_recording.hpp"

namespace pset::launch {

void keep_threads_small() {
  constexpr size_t kStackBytes = 2 << 20;
  constexpr int kHeaps = 4;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kStackBytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
  mallopt(M_ARENA_MAX, kHeaps);
}

Result<Descriptor> claim_node(const Plan& plan) {
  const std::filesystem::path path = plan.dir / "_pset.launcher";
  Descriptor lock(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!lock) return fail_errno("write in " + plan.dir.string());
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  return fail(PSET_BAD_ARGUMENT,
              "{} already has a launcher; start one on each node, all for the same set",
              plan.dir.string());
}

Result<Descriptor> open_shared_file(const Plan& plan) {
  if (plan.shared_file.empty()) return record_input();
  Descriptor file(open(plan.shared_file.c_str(), O_RDWR | O_CLOEXEC));
  if (!file) return fail_errno("open a file for the ranks' input");
  return file;
}

}  // namespace pset::launch
