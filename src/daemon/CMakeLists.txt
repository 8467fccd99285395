pset_library(daemon pset_fence pset_desk pset_wire pset_storage CLI11::CLI11 Threads::Threads)
set_source_files_properties(options.cpp PROPERTIES COMPILE_DEFINITIONS PSET_RELEASE="${PROJECT_VERSION}")

add_executable(psetd main.cpp)
target_link_libraries(psetd PRIVATE pset_daemon)
pset_link_lean(psetd)
pset_gather_hot_code(psetd)
