# Static, since the code belongs to the MPI library that it was built against.
add_library(pset_mpi STATIC abort.cpp api.cpp blueprint.cpp buffered.cpp chains.cpp collectives.cpp
                            connections.cpp creation.cpp derived.cpp failures.cpp
                            file_locks.cpp files.cpp fortran_waits.cpp freed.cpp generation.cpp groups.cpp
                            idup_tags.cpp launcher.cpp links.cpp open_mpi.cpp partitioned.cpp
                            polling_for.cpp probed.cpp sigterm.cpp start.cpp transfers.cpp waits.cpp
                            watcher.cpp windows.cpp
                            ${PROJECT_SOURCE_DIR}/src/inject/mpi_fixes/context_ids.cpp)
add_library(pset::mpi ALIAS pset_mpi)
target_include_directories(pset_mpi PUBLIC include PRIVATE ${PROJECT_SOURCE_DIR}/src)
# Two libraries that Open MPI is built on. They must be the very copies that it uses.
list(GET MPI_C_LIBRARIES 0 libmpi)
cmake_path(GET libmpi PARENT_PATH mpi_libraries)
find_library(PMIX_LIBRARY pmix HINTS ${mpi_libraries} REQUIRED)
find_library(OPAL_LIBRARY open-pal HINTS ${mpi_libraries} REQUIRED)
target_link_libraries(pset_mpi PUBLIC pset::pset MPI::MPI_C ${PMIX_LIBRARY} ${OPAL_LIBRARY}
                      PRIVATE fmt::fmt-header-only Threads::Threads ${CMAKE_DL_LIBS})

if(PSET_FORTRAN)
  add_library(pset_mpi_f08 STATIC pset_mpi_f08.f90)
  add_library(pset::mpi_f08 ALIAS pset_mpi_f08)
  set(modules ${CMAKE_CURRENT_BINARY_DIR}/modules)
  set_target_properties(pset_mpi_f08 PROPERTIES Fortran_MODULE_DIRECTORY ${modules})
  target_include_directories(pset_mpi_f08 PUBLIC ${modules})
  target_compile_options(pset_mpi_f08 PRIVATE $<$<Fortran_COMPILER_ID:GNU>:-Wall -Wextra>)
  target_link_libraries(pset_mpi_f08 PUBLIC pset::mpi pset::fortran MPI::MPI_Fortran)
endif()
