#pragma once

#include <fcntl.h>
#include <unistd.h>

namespace pset {

// Call it first in main(). If our parent has closed standard input, output or error, a file that we
// open later must not take its place.
inline void fill_standard_descriptors() {
  for (int standard = 0; standard <= STDERR_FILENO; ++standard) {
    if (::fcntl(standard, F_GETFD) < 0) ::open("/dev/null", O_RDWR);
  }
}

}  // namespace pset
