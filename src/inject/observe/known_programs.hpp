// To find a static MPI, all of a program's constants must be read. A large program without MPI gets
// a mark in its world's folder, so that a node reads it once in each world, and not at each exec.
#pragma once

#include "inject/common/elf_scan.hpp"

namespace pset::mend {

// These give what mpi_in_file() and mpi_in_command() do, and are as safe after vfork.
[[nodiscard]] launch::Linkage linkage_of_file(const char* path);
[[nodiscard]] launch::Linkage linkage_of_command(const char* name);

}  // namespace pset::mend
