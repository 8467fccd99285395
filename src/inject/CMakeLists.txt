add_subdirectory(libpmi)

set(observers common/report.cpp common/sanitizer.cpp observe/commands.cpp observe/known_programs.cpp
              observe/shell_errors.cpp observe/signal_handlers.cpp observe/sigterm.cpp
              observe/wait_and_exec.cpp)
add_library(pset-preload MODULE ${observers} common/weak_references.cpp observe/mpi_init.cpp
                                observe/process_groups.cpp mpi_fixes/broken_connections.cpp
                                mpi_fixes/mpich_finalize.cpp mpi_fixes/mpich_libfabric.cpp)
# For tasks, whose MPI may belong to another process manager, and so must be left alone.
add_library(pset-exits MODULE ${observers} observe/exit.cpp observe/sigterm_reads.cpp)
foreach(library pset-preload pset-exits)
  set_target_properties(${library} PROPERTIES PREFIX ""
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  # It goes into other people's programs, so it brings no runtime along.
  target_compile_options(${library} PRIVATE -fno-sanitize=all -fno-threadsafe-statics -fno-exceptions)
  # It must load under musl too, so it needs nothing of glibc's loader, and no checked calls.
  target_compile_options(${library} PRIVATE -ftls-model=initial-exec -Wp,-U_FORTIFY_SOURCE)
  target_link_options(${library} PRIVATE -fno-sanitize=all -Wl,--as-needed)
  target_include_directories(${library} PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(${library} PRIVATE ${CMAKE_DL_LIBS})
endforeach()

# MPI Sessions. They load libpset once a program asks for a set.
target_sources(pset-preload PRIVATE mpi_fixes/context_ids.cpp mpi_fixes/session_sets.cpp
                                    mpi_fixes/sessions.cpp)
target_include_directories(pset-preload PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_compile_definitions(pset-preload PRIVATE PSET_LIBRARY_NAME="$<TARGET_SONAME_FILE_NAME:pset>")
add_dependencies(pset-preload pset)
cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_LIBDIR BASE_DIRECTORY ${CMAKE_INSTALL_FULL_BINDIR}
           OUTPUT_VARIABLE programs_to_libraries)
set_target_properties(pset-preload PROPERTIES BUILD_WITH_INSTALL_RPATH ON
                      INSTALL_RPATH "$ORIGIN/${programs_to_libraries};$ORIGIN/../lib")
