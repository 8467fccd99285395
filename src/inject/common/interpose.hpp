// This library is loaded into any program behind a script, so it goes by who calls it, and passes
// other libraries' calls on untouched. `caller` is an address in the calling library.
#pragma once

#include <dlfcn.h>
#include <link.h>
#include <sys/socket.h>
#include <charconv>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "inject/common/c_library.hpp"

namespace pset::mend {

// The number with which `text` begins, or 0. Newer versions of glibc give strtol() another name,
// which musl lacks.
inline int64_t number_at(const char* text) {
  int64_t number = 0;
  std::from_chars(text, text + std::strlen(text), number);
  return number;
}

inline const char* library_of(const void* caller) {
  Dl_info info{};
  return ::dladdr(caller, &info) != 0 && info.dli_fname != nullptr ? info.dli_fname : "";
}

inline bool is_old_mpich(const void* caller) {
  return std::strstr(library_of(caller), "/libmpich.so.12") != nullptr;
}

// A caller that was loaded by dlopen, as in Python, may have a UCX or an MPI that only it can see.
template <typename Function>
Function* next_for(const void* caller, const char* name) {
  void* found = ::dlsym(RTLD_NEXT, name);
  if (found == nullptr)
    found = ::dlsym(::dlopen(library_of(caller), RTLD_LAZY | RTLD_NOLOAD), name);
  return reinterpret_cast<Function*>(found);
}

// The rank's socket to its launcher; -1 if it has none.
inline int manager_socket() {
  const char* number = std::getenv("PMI_FD");
  return number == nullptr ? -1 : static_cast<int>(number_at(number));
}

inline bool tell_manager(std::string_view line) {
  // Under Open MPI a wrapper may have closed it, and the number be another's by now.
  int family = 0;
  socklen_t size = sizeof family;
  return ::getsockopt(manager_socket(), SOL_SOCKET, SO_DOMAIN, &family, &size) == 0 &&
         family == AF_UNIX && ::send(manager_socket(), line.data(), line.size(), MSG_NOSIGNAL) > 0;
}

// How the preloaded library finds the program's MPI.
// Python loads MPI for one module alone, where RTLD_NEXT does not look.
template <typename Function>
Function* from_mpi(const char* name) {
  void* found = ::dlsym(RTLD_NEXT, name);
  if (!has_glibc()) return reinterpret_cast<Function*>(found);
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
