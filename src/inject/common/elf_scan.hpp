// Whether an executable has MPI, as its file shows. A program that can't be loaded, or that is
// wholly static, never says so itself. Nothing here allocates, so it is safe after vfork.
#pragma once

#include <fcntl.h>
#include <link.h>
#include <strings.h>
#include <sys/mman.h>
#include <unistd.h>
#include <algorithm>
#include <array>
#include <climits>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

namespace pset::launch {

// How an executable shows that MPI is linked into it, where no preloaded library sees MPI_Init.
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

// `names` is a table of dynamic symbols' names, each after a null.
[[nodiscard]] inline bool names_mpi_call(std::string_view names) {
  constexpr size_t kLength = sizeof "mpi_" - 1;
  for (size_t at = 0; at + kLength < names.size(); ++at) {
    if (names[at] == '\0' && ::strncasecmp(&names[at + 1], "mpi_", kLength) == 0) return true;
  }
  return false;
}

// Safe on any bytes.
[[nodiscard]] inline Linkage mpi_in_image(std::string_view image) {
  const auto part = [&](size_t offset, size_t size) {
    offset = std::min(offset, image.size());
    return std::string_view(image.data() + offset, std::min(size, image.size() - offset));
  };
  const auto load = [&]<class Header>(Header header, size_t offset) {
    std::ranges::copy(part(offset, sizeof header), reinterpret_cast<char*>(&header));
    return header;
  };
  if (part(0, SELFMAG) != ELFMAG) return Linkage::kNone;
  const auto file = load(ElfW(Ehdr){}, 0);
  // A file that was cut short has lost the table that would show, and is likely to crash as it
  // loads.
  if (file.e_ehsize == sizeof file && file.e_shoff > image.size()) return Linkage::kDynamic;
  const auto section = [&](size_t number) {
    return load(ElfW(Shdr){}, file.e_shoff + number * sizeof(ElfW(Shdr)));
  };
  // The symbols come first, so the constants of a dynamically linked model are not read.
  for (size_t number = 0; number < file.e_shnum; ++number) {
    const auto one = section(number);
    if (one.sh_type == SHT_DYNSYM) {
      const auto names = section(one.sh_link);
      if (names_mpi_call(part(names.sh_offset, names.sh_size))) return Linkage::kDynamic;
    } else if (one.sh_type == SHT_PROGBITS &&
               (one.sh_flags & (SHF_ALLOC | SHF_WRITE | SHF_EXECINSTR)) == SHF_ALLOC) {
      const Linkage found = static_mpi_in(part(one.sh_offset, one.sh_size));
      if (is_static(found)) return found;
    }
  }
  return Linkage::kNone;
}

template <typename Found>
[[nodiscard]] Found examine_file(const char* path, Found (*examine)(std::string_view)) {
  const int file = ::open(path, O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (file < 0) return {};
  const auto size = static_cast<size_t>(::lseek(file, 0, SEEK_END));
  void* const bytes = ::mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file, 0);
  ::close(file);
  if (bytes == MAP_FAILED) return {};
  const Found found = examine({static_cast<const char*>(bytes), size});
  ::munmap(bytes, size);
  return found;
}

// Of the file that execvp() would run.
template <typename Found>
[[nodiscard]] Found examine_command(const char* name, Found (*examine)(const char*)) {
  if (std::strchr(name, '/') != nullptr) return examine(name);
  std::array<char, PATH_MAX> path{};
  for (const char* folder = std::getenv("PATH"); folder != nullptr;) {
    const auto length = static_cast<int>(std::strcspn(folder, ":"));
    std::snprintf(path.data(), path.size(), "%.*s%s%s", length, folder, length ? "/" : "", name);
    if (::access(path.data(), X_OK) == 0) return examine(path.data());
    folder = folder[length] == ':' ? folder + length + 1 : nullptr;
  }
  return {};
}

static_assert(Linkage{} == Linkage::kNone);

[[nodiscard]] inline Linkage mpi_in_file(const char* path) {
  return examine_file(path, mpi_in_image);
}

[[nodiscard]] inline Linkage mpi_in_command(const char* name) {
  return examine_command(name, mpi_in_file);
}

}  // namespace pset::launch
