// Telling a program that is linked to pset's MPI library, which is static, by its ELF note.
#pragma once

#include <string>

namespace pset::launch {

// False too if the file can't be read, or is a script.
[[nodiscard]] bool has_library_note(const std::string& path);

}  // namespace pset::launch
