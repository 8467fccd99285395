# What `cmake --install` and `cpack` make. An installed tree can be moved.
include(CMakePackageConfigHelpers)

set(PSET_PYTHON_DIR lib/python3/dist-packages CACHE STRING "Where the Python package goes")
set(config_dir ${CMAKE_INSTALL_LIBDIR}/cmake/pset)
set(pkgconfig_dir ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
set(module_dir ${CMAKE_INSTALL_LIBDIR}/pset/fortran)
cmake_path(RELATIVE_PATH CMAKE_INSTALL_PREFIX BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
           OUTPUT_VARIABLE pkgconfig_to_prefix)

function(install_pkgconfig name)
  configure_file(${name}.pc.in ${name}.pc @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}.pc DESTINATION ${pkgconfig_dir} ${ARGN})
endfunction()

install(TARGETS psetd pset_command pset-flush)
# sbatch looks for a script on PATH.
install(PROGRAMS ${PROJECT_SOURCE_DIR}/examples/slurm/job.sbatch TYPE BIN RENAME pset.sbatch)
install(TARGETS pset-preload pset-exits LIBRARY DESTINATION ${CMAKE_INSTALL_BINDIR})
cmake_path(SET pmi_dir NORMALIZE ${CMAKE_INSTALL_BINDIR}/../lib/pset/pmi)  # where pset looks
install(DIRECTORY $<TARGET_FILE_DIR:pset-pmi>/ DESTINATION ${pmi_dir})
if(PSET_PMIX)
  install(TARGETS pset-pmix)
endif()
install(TARGETS pset pset_static EXPORT pset)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ TYPE INCLUDE)
install_pkgconfig(pset)

if(PSET_FORTRAN)
  get_target_property(built_modules pset_fortran Fortran_MODULE_DIRECTORY)
  install(TARGETS pset_fortran EXPORT pset INCLUDES DESTINATION ${module_dir})
  install(DIRECTORY ${built_modules}/ DESTINATION ${module_dir})
  install_pkgconfig(pset-fortran)
endif()

# Only with `--component mpi`, and never in the .deb: it belongs to one installation of Open MPI.
set(mpi_only COMPONENT mpi EXCLUDE_FROM_ALL)
if(PSET_MPI)
  install(TARGETS pset_mpi ARCHIVE ${mpi_only})
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/bindings/mpi/include/ TYPE INCLUDE ${mpi_only})
  install_pkgconfig(pset-mpi ${mpi_only})
endif()
if(PSET_MPI AND PSET_FORTRAN)
  get_target_property(built_modules pset_mpi_f08 Fortran_MODULE_DIRECTORY)
  install(TARGETS pset_mpi_f08 ARCHIVE ${mpi_only})
  install(DIRECTORY ${built_modules}/ DESTINATION ${module_dir} ${mpi_only})
  install_pkgconfig(pset-mpi-f08 ${mpi_only})
endif()

install(DIRECTORY ${PROJECT_SOURCE_DIR}/bindings/python/pset DESTINATION ${PSET_PYTHON_DIR}
        PATTERN __pycache__ EXCLUDE)

file(GLOB pages CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/man/*.[1-8])
foreach(page IN LISTS pages)
  string(REGEX MATCH ".$" section ${page})
  install(FILES ${page} DESTINATION ${CMAKE_INSTALL_MANDIR}/man${section})
endforeach()
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE TYPE DOC RENAME copyright)
install(CODE "set(source_dir \"${PROJECT_SOURCE_DIR}\")
              set(manual_dir \"${CMAKE_INSTALL_DOCDIR}\")"
        SCRIPT install_manual.cmake)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples TYPE DOC USE_SOURCE_PERMISSIONS
        PATTERN __pycache__ EXCLUDE PATTERN CMakeLists.txt EXCLUDE)

install(EXPORT pset NAMESPACE pset:: FILE pset-config.cmake DESTINATION ${config_dir})
write_basic_package_version_file(pset-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/pset-config-version.cmake DESTINATION ${config_dir})

if(PROJECT_IS_TOP_LEVEL)
  set(CPACK_GENERATOR DEB)
  set(CPACK_PACKAGE_CONTACT "The pset project")
  set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "agreed, versioned process sets for parallel jobs")
  set(CPACK_PACKAGE_DESCRIPTION
      "Keeps one directory of named process sets for a job whose processes crash,
stall or join from a spare pool. Holds the daemon, the pset command with its
launcher for MPI programs, and the library for C, C++, Fortran and Python.")
  set(CPACK_STRIP_FILES ON)
  set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
  set(CPACK_DEBIAN_PACKAGE_SECTION science)
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
  set(CPACK_DEBIAN_PACKAGE_DEPENDS libssl3)  # --keep loads it at run time
  set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
  set(CPACK_DEBIAN_PACKAGE_SUGGESTS "gfortran, pkg-config, python3 (>= 3.10)")
  include(CPack)
endif()
