# The Python package needs no build step.
if(PSET_FORTRAN)
  add_subdirectory(fortran)
endif()
if(PSET_MPI)
  add_subdirectory(mpi)
endif()
