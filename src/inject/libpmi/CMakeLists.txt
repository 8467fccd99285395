# One file under the names of both libraries, so that a program that links both has one connection.
# Only launched ranks have its folder on their library path.
set(folder ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/../lib/pset/pmi)
add_library(pset-pmi MODULE connection.cpp pmi1.cpp pmi2.cpp)
set_target_properties(pset-pmi PROPERTIES OUTPUT_NAME pmi SUFFIX .so.0
                      LIBRARY_OUTPUT_DIRECTORY ${folder})
target_include_directories(pset-pmi PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(pset-pmi PRIVATE -fno-sanitize=all)
target_link_options(pset-pmi PRIVATE -fno-sanitize=all
                    LINKER:--version-script,${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_link_libraries(pset-pmi PRIVATE Threads::Threads)
set_target_properties(pset-pmi PROPERTIES CXX_VISIBILITY_PRESET default)
foreach(name libpmi.so libpmi2.so libpmi2.so.0)
  add_custom_command(TARGET pset-pmi POST_BUILD VERBATIM
                     COMMAND ${CMAKE_COMMAND} -E create_symlink libpmi.so.0 ${folder}/${name})
endforeach()
