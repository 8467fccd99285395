if(NOT PSET_MPI)
  return()
endif()

add_library(bench_ring OBJECT ring.c ${PROJECT_SOURCE_DIR}/tests/mpi/doze.c)
set_target_properties(bench_ring PROPERTIES C_VISIBILITY_PRESET default)  # Open MPI must find doze.c
target_link_libraries(bench_ring PUBLIC MPI::MPI_C)

add_executable(bench-ring-restart restart.c)
target_link_libraries(bench-ring-restart PRIVATE bench_ring pset::pset ${CMAKE_DL_LIBS})
set_target_properties(bench-ring-restart PROPERTIES C_VISIBILITY_PRESET default)  # and its fence

add_executable(bench-ring-in-place in_place.c)
target_link_libraries(bench-ring-in-place PRIVATE pset::mpi bench_ring)
