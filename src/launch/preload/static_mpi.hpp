// How an executable shows that MPI is linked into it, where no preloaded library sees MPI_Init.
#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>

namespace pset::launch {

enum class Linkage : uint8_t { kNone, kDynamic, kStaticMpich, kStaticOpenMpi };

[[nodiscard]] constexpr bool is_static(Linkage linkage) { return linkage > Linkage::kDynamic; }

// How the setting begins by which a static MPI finds its manager.
[[nodiscard]] constexpr std::string_view manager_setting(Linkage linkage) {
  return linkage == Linkage::kStaticMpich ? "PMI_FD=" : "PMIX_RANK=";
}

// We never see a static MPI's MPI_Init, but without its manager's variable it can only run alone.
[[nodiscard]] inline bool lacks_manager(Linkage linkage, char* const* settings) {
  const std::string_view needed = manager_setting(linkage);
  for (; settings != nullptr && *settings != nullptr; ++settings) {
    if (std::strncmp(*settings, needed.data(), needed.size()) == 0) return false;
  }
  return is_static(linkage);
}

// Each library's start-up has one of these texts, even in a program without symbols. They are in
// two halves, or pset's own programs would have them too.
[[nodiscard]] inline Linkage static_mpi_in(std::string_view bytes) {
  const auto holds = [&](std::string_view first, std::string_view second) {
    std::string_view rest = bytes;
    while (const void* found = memmem(rest.data(), rest.size(), first.data(), first.size())) {
      rest.remove_prefix(static_cast<const char*>(found) - rest.data() + first.size());
      if (rest.starts_with(second)) return true;
    }
    return false;
  };
  if (holds("Attempting to use an ", "MPI routine")) return Linkage::kStaticMpich;
  return holds("ompi_mpi_", "init:") ? Linkage::kStaticOpenMpi : Linkage::kNone;
}

}  // namespace pset::launch
