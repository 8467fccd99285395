#include "launch/library_note.hpp"

#include <fcntl.h>
#include <link.h>

#include <algorithm>
#include <cstring>

#include "base/descriptor.hpp"

namespace pset::launch {

bool has_library_note(const std::string& path) {
  constexpr std::string_view kOwner = "pset-mpi";  // see bindings/mpi/api.cpp
  constexpr size_t kMostNoteBytes = 1 << 16;
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const auto read_at = [&](size_t offset, void* to, size_t size) {
    return pread(file.get(), to, size, static_cast<off_t>(offset)) == static_cast<ssize_t>(size);
  };
  ElfW(Ehdr) head{};
  if (!read_at(0, &head, sizeof head) || std::memcmp(head.e_ident, ELFMAG, SELFMAG) != 0) {
    return false;
  }
  for (size_t number = 0; number < head.e_phnum; ++number) {
    ElfW(Phdr) segment{};
    if (!read_at(head.e_phoff + number * sizeof segment, &segment, sizeof segment)) return false;
    if (segment.p_type != PT_NOTE) continue;
    std::string notes(std::min<size_t>(segment.p_filesz, kMostNoteBytes), '\0');
    if (read_at(segment.p_offset, notes.data(), notes.size()) &&
        notes.find(kOwner) != std::string::npos) {
      return true;
    }
  }
  return false;
}

}  // namespace pset::launch
