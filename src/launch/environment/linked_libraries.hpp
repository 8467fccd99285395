// What the programs' libraries can do, as ldd shows them. A script shows none.
#pragma once

#include <string>
#include <string_view>
#include <vector>
#include "launch/policy/options.hpp"

namespace pset::launch {

// From the output of ldd: a libpmix of version 5 or later and its hwloc, as for $LD_PRELOAD; or
// else "". A server with that very one shares its memory with the ranks, and needs no maps.
[[nodiscard]] std::string modern_pmix_in(std::string_view listing);

// The same, if all of the programs agree.
[[nodiscard]] std::string modern_pmix_of(const std::vector<Program>& programs);

// True if a library of the program's file was missing on this node as the launcher started.
[[nodiscard]] bool lacks_library(const Program& program);

[[nodiscard]] bool is_linked_to_open_mpi(const Program& program);

// True for MPICH 4.2 and later. Its older relatives abort on a line of over 1 KiB.
[[nodiscard]] bool read_long_pmi_lines(const std::vector<Program>& programs);

// Telling a program that is linked to pset's MPI library, which is static, by its ELF note.
// False too if the file can't be read, or is a script.
[[nodiscard]] bool has_library_note(const std::string& path);

}  // namespace pset::launch
