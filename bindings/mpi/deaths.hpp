// What mpirun knows of ranks that have gone. Open MPI itself misses those that exit with an error.
#pragma once

#include <chrono>
#include <cstdint>

namespace pset::mpi {

// By mpirun's word, which comes even during MPI_Init.
bool has_any_rank_died();

// Asks mpirun about this node's ranks, since it tells nobody of one that exits with 0 before any
// has got to MPI_Init. Another thread may be in that call.
void inquire_about_deaths();

[[nodiscard]] bool has_any_rank_exited_with_error(std::chrono::milliseconds patience = {});

// It has dropped out of a set, and may never exit.
void write_off(uint32_t rank);

// Tells the other ranks that this one is as good as dead, and waits until the same holds for each.
// Those that any has written off are left out, and stopped ones are woken.
// Returns whether it is the one that must give mpirun an error: the first that has one to give.
[[nodiscard]] bool await_departure_of_all(uint32_t rank, uint32_t ranks, bool is_failing);

}  // namespace pset::mpi
