add_library(pset-preload MODULE children.cpp connections.cpp finalize.cpp launcher.cpp program.cpp
            signals.cpp)
set_target_properties(pset-preload PROPERTIES PREFIX ""
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
# It goes into other people's programs, so it brings no runtime along.
target_compile_options(pset-preload PRIVATE -fno-sanitize=all -fno-threadsafe-statics -fno-exceptions)
target_link_options(pset-preload PRIVATE -fno-sanitize=all -Wl,--as-needed)
target_link_libraries(pset-preload PRIVATE ${CMAKE_DL_LIBS})
