pset_library(daemon pset_node pset_wire pset_storage pset_local CLI11::CLI11)
set_source_files_properties(options.cpp PROPERTIES COMPILE_DEFINITIONS PSET_RELEASE="${PROJECT_VERSION}")

add_executable(psetd main.cpp)
target_link_libraries(psetd PRIVATE pset_daemon)
# A daemon wakes with cold caches, and fewer pages and indirections cost it less. The C library stays
# shared, for name resolution.
target_link_options(psetd PRIVATE -static-libstdc++ -static-libgcc -Wl,--gc-sections)
