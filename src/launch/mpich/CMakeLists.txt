add_library(pset-mpich MODULE connections.cpp finalize.cpp)
set_target_properties(pset-mpich PROPERTIES PREFIX ""
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
# It goes into other people's programs, so it brings no runtime along.
target_compile_options(pset-mpich PRIVATE -fno-sanitize=all -fno-threadsafe-statics -fno-exceptions)
target_link_options(pset-mpich PRIVATE -fno-sanitize=all -Wl,--as-needed)
