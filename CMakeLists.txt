cmake_minimum_required(VERSION 3.25)
project(pset VERSION 0.7.0 LANGUAGES C CXX)

if(NOT CMAKE_BUILD_TYPE AND PROJECT_IS_TOP_LEVEL)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
elseif(NOT CMAKE_BUILD_TYPE)
  add_compile_options(-O2)  # the build type belongs to the parent project
endif()
option(PSET_TESTS "Build the tests, tools and benchmarks" ${PROJECT_IS_TOP_LEVEL})
if(PROJECT_IS_TOP_LEVEL OR CMAKE_Fortran_COMPILER_LOADED)
  set(fortran_wanted ON)
endif()
option(PSET_FORTRAN "Build the Fortran module" ${fortran_wanted})
find_package(PkgConfig REQUIRED)
pkg_check_modules(usable_pmix QUIET pmix>=4.2)
if(PROJECT_IS_TOP_LEVEL OR usable_pmix_FOUND)
  set(pmix_wanted ON)
endif()
option(PSET_PMIX "Build pset-pmix, with which pset launch serves Open MPI" ${pmix_wanted})
option(PSET_MPI "Build the MPI library; needs Open MPI 5" OFF)
set(PSET_SANITIZE "" CACHE STRING "Sanitizers, as for -fsanitize=")

if(PSET_FORTRAN)
  enable_language(Fortran)
endif()

include(GNUInstallDirs)
include(cmake/Settings.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Precompiled.cmake)
include(cmake/Targets.cmake)

# Each folder depends only on those before it.
set(folders
    src/base src/directory src/layout_file src/planning src/agreement src/detector src/overlay
    src/node src/local src/desk src/wire src/storage src/fence src/client src/daemon src/keep
    src/flush src/inject src/launch src/cli bindings examples packaging)
if(PSET_TESTS)
  enable_testing()
  list(APPEND folders tools/sim tools/drill bench tests/unit tests/api tests/bindings tests/fuzz
       tests/mpi)
endif()
foreach(folder IN LISTS folders)
  if(EXISTS ${PROJECT_SOURCE_DIR}/${folder}/CMakeLists.txt)
    add_subdirectory(${folder})
  endif()
endforeach()
