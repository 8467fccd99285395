#include "inject/mpi_fixes/session_sets.hpp"

#include <dlfcn.h>
#include <pthread.h>
#include <sysexits.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "pset.h"

namespace pset::mend {
namespace {

constexpr const char* kScheme = "pset://";

void* library = nullptr;
std::span<WorldSet> sets;

#define PSET_CALL(name) (reinterpret_cast<decltype(name)*>(::dlsym(library, #name)))

// To go on without the sets would make this rank disagree with the others.
[[noreturn]] void give_up(const char* why) {
  std::fprintf(stderr, "pset: can't read the process sets: %s\n", why);
  ::_exit(EX_OSERR);
}

template <typename T>
std::span<T> allocate(size_t count) {
  void* const memory = std::calloc(count + 1, sizeof(T));
  if (memory == nullptr) give_up("out of memory");
  return {static_cast<T*>(memory), count};
}

// False if some member is outside the world.
bool translate(const pset_set* set, const pset_set* world, std::span<int> ranks) {
  auto* const rank_in = PSET_CALL(pset_set_translate);
  for (size_t rank = 0; rank < ranks.size(); ++rank) {
    ranks[rank] = static_cast<int>(rank_in(set, rank, world));
    if (ranks[rank] < 0) return false;
  }
  return true;
}

void read_sets() {
  if (std::getenv("PSET_WORLD_FILE") == nullptr) return;  // ranks of the MPI library have none
  library = ::dlopen(PSET_LIBRARY_NAME, RTLD_LAZY);
  if (library == nullptr) give_up(::dlerror());
  pset_result world{};
  if (PSET_CALL(pset_world)(&world) != PSET_OK) give_up(PSET_CALL(pset_error_message)());
  sets = allocate<WorldSet>(PSET_CALL(pset_view_count)(world.view));
  size_t found = 0;
  for (size_t index = 0; index < sets.size(); ++index) {
    const char* const name = PSET_CALL(pset_view_name)(world.view, index);
    pset_set* set = nullptr;
    if (PSET_CALL(pset_view_set)(world.view, name, &set) != PSET_OK)
      give_up(PSET_CALL(pset_error_message)());
    WorldSet& next = sets[found];
    std::snprintf(next.name.data(), next.name.size(), "%s%s", kScheme, name);
    next.ranks = allocate<int>(PSET_CALL(pset_set_size)(set));
    if (translate(set, world.set, next.ranks)) {
      ++found;
    } else {
      std::free(next.ranks.data());
    }
    PSET_CALL(pset_set_free)(set);
  }
  sets = sets.first(found);
  PSET_CALL(pset_result_clear)(&world);
}

}  // namespace

std::span<const WorldSet> world_sets() {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  ::pthread_once(&once, read_sets);
  return sets;
}

const WorldSet* find_world_set(const char* name) {
  if (name == nullptr || std::strncmp(name, kScheme, std::strlen(kScheme)) != 0) return nullptr;
  for (const WorldSet& set : world_sets()) {
    if (std::strcmp(set.name.data(), name) == 0) return &set;
  }
  return nullptr;
}

}  // namespace pset::mend
