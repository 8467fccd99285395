// How an executable shows that MPI is linked into it, where no preloaded library sees MPI_Init.
#pragma once

#include <cstring>
#include <string_view>

namespace pset::launch {

// Each library's start-up has one of these texts, even in a program without symbols. They are in
// two halves, or pset's own programs would have them too.
[[nodiscard]] inline bool holds_mpi(std::string_view bytes) {
  const auto holds = [&](std::string_view first, std::string_view second) {
    std::string_view rest = bytes;
    while (const void* found = memmem(rest.data(), rest.size(), first.data(), first.size())) {
      rest.remove_prefix(static_cast<const char*>(found) - rest.data() + first.size());
      if (rest.starts_with(second)) return true;
    }
    return false;
  };
  return holds("Attempting to use an ", "MPI routine") || holds("ompi_mpi_", "init:");
}

}  // namespace pset::launch
