// How the preloaded library finds the program's MPI.
#pragma once

#include <dlfcn.h>
#include <link.h>

#include <cstdint>

namespace pset::mend {

// Python loads MPI for one module alone, where RTLD_NEXT does not look.
template <typename Function>
Function* from_mpi(const char* name) {
  void* found = ::dlsym(RTLD_NEXT, name);
  bool after_us = false;  // a profiler before us would call us again
  for (const link_map* one = _r_debug.r_map; one && found == nullptr; one = one->l_next) {
    void* library = after_us ? ::dlopen(one->l_name, RTLD_LAZY | RTLD_NOLOAD) : nullptr;
    if (library != nullptr) found = ::dlsym(library, name);
    after_us = after_us || one->l_ld == _DYNAMIC;
  }
  return reinterpret_cast<Function*>(found);
}

// A predefined handle; 0 with another MPI. The executable may have the copy that counts.
inline uintptr_t open_mpi_constant(const char* name) {
  void* const object = ::dlsym(RTLD_DEFAULT, name);
  return reinterpret_cast<uintptr_t>(object ? object : from_mpi<void>(name));
}

}  // namespace pset::mend
