// What a rank and its launcher tell each other at a rebuild.
#pragma once

#include <cstdint>
#include <optional>

#include "pset.hpp"

namespace pset::mpi {

// The launcher kills a rank that stays at work long after its world is over.
void tell_launcher_of_work(bool at_work);

// Before any thread is started, since adding a variable may move the environment under its readers.
void reserve_world_variables();
// Sets the variables that name a world, for the program's files and for `pset checkpoint`.
void export_world(uint64_t job, const Set& whole);

// Turns $PSET_KEEP to this rank's folder in the world that has met, and returns the number of the
// checkpoint there, or PSET_NO_VALUE. Nothing while the launchers are still restoring that.
std::optional<int64_t> enter_keep_folder(const Set& whole, uint32_t rank);

}  // namespace pset::mpi
