pset_library(flush pset_keep nlohmann_json::nlohmann_json)

# libarchive loads a dozen other libraries, so it stays out of the pset command.
add_library(pset_flush_helper STATIC
            helper/checkpoint_reader.cpp helper/commands.cpp helper/plain_copy.cpp
            helper/posix_disk.cpp helper/tar_reader.cpp helper/tar_writer.cpp helper/work.cpp)
target_link_libraries(pset_flush_helper PUBLIC pset_flush PkgConfig::archive)
pset_precompiled(pset_flush_helper)
add_executable(pset-flush helper/main.cpp)
target_link_libraries(pset-flush PRIVATE pset_flush_helper)
