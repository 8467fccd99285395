find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
add_library(pset_fmt_headers INTERFACE IMPORTED)  # src/base compiles their code
target_include_directories(pset_fmt_headers INTERFACE
                           $<TARGET_PROPERTY:fmt::fmt-header-only,INTERFACE_INCLUDE_DIRECTORIES>)
find_package(tl-expected REQUIRED)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
# Archives if the system has them, so that a node needs neither library.
pkg_search_module(uv_static REQUIRED IMPORTED_TARGET libuv-static libuv)
find_library(SODIUM_ARCHIVE NAMES libsodium.a sodium REQUIRED)
find_path(PROTOZERO_INCLUDE_DIR protozero/pbf_reader.hpp REQUIRED)
find_path(OPENSSL_INCLUDE_DIR openssl/evp.h REQUIRED)  # libcrypto is loaded at run time
find_path(XXHASH_INCLUDE_DIR xxhash.h REQUIRED)
pkg_check_modules(hwloc REQUIRED IMPORTED_TARGET hwloc>=2.1)
pkg_check_modules(archive REQUIRED IMPORTED_TARGET libarchive>=3.3)
if(PSET_PMIX)
  pkg_check_modules(pmix REQUIRED IMPORTED_TARGET pmix)
endif()
if(PSET_MPI)
  set(MPI_CXX_SKIP_MPICXX ON)
  find_package(MPI REQUIRED)
endif()
