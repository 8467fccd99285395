option(PSET_EXAMPLES "Build the examples" ${PROJECT_IS_TOP_LEVEL})
if(NOT PSET_EXAMPLES)
  return()
endif()

add_executable(one-loop one_loop.c)
target_link_libraries(one-loop PRIVATE pset::pset)

file(GLOB tidewater_sources CONFIGURE_DEPENDS tidewater/*.cpp)
add_executable(tidewater ${tidewater_sources})
target_link_libraries(tidewater PRIVATE pset::pset CLI11::CLI11 fmt::fmt-header-only)
target_include_directories(tidewater PRIVATE ${XXHASH_INCLUDE_DIR})

if(PSET_FORTRAN)
  add_executable(one-loop-fortran one_loop.f90)
  target_link_libraries(one-loop-fortran PRIVATE pset::fortran)
endif()

if(PSET_MPI)
  add_executable(one-loop-mpi one_loop_mpi.c)
  target_link_libraries(one-loop-mpi PRIVATE pset::mpi)
endif()

if(PSET_FORTRAN AND PSET_MPI)
  file(GLOB tidewater_mpi_sources CONFIGURE_DEPENDS tidewater-mpi/*.f90)
  add_executable(tidewater-mpi ${tidewater_mpi_sources})
  target_link_libraries(tidewater-mpi PRIVATE pset::mpi_f08)
endif()
