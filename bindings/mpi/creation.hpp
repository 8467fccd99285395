// The calls that make one of the library's communicators.
#pragma once

#include <mpi.h>

#include <map>

#include "blueprint.hpp"

namespace pset::mpi {

// Its communicators share their groups, which are never freed: a failed creation may refer to one.
class Creator {
 public:
  // Leaves `comm` alone if this process is no member. Returns MPI's code.
  int create(const Blueprint& blueprint, MPI_Comm* comm);

 private:
  MPI_Group group_of(const std::vector<int>& ranks);

  std::map<std::vector<int>, MPI_Group> groups_;
};

}  // namespace pset::mpi
