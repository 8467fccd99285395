// The preloaded libraries are built for glibc, but a program that is linked to musl inherits
// $LD_PRELOAD too. Its loader ends the program if a symbol is missing, so those that only glibc has
// are weak. In such a program we have no launcher, and pass every call on.
#pragma once

#include <gnu/libc-version.h>
#include <link.h>

#include <cstdlib>

#pragma weak gnu_get_libc_version
#pragma weak on_exit
#pragma weak _r_debug

// This is what glibc's pthread_atfork() calls.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::weak, gnu::visibility("default")]] int __register_atfork(void (*prepare)(),
                                                                           void (*parent)(),
                                                                           void (*child)(),
                                                                           void* library);

namespace pset::mend {

[[nodiscard]] inline bool has_glibc() { return &gnu_get_libc_version != nullptr; }

}  // namespace pset::mend
