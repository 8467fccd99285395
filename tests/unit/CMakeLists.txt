# One test program for each folder here, linked to the library of the same name.
find_library(RAPIDCHECK_LIBRARY rapidcheck REQUIRED)

file(CONFIGURE OUTPUT unit_folder.cpp @ONLY CONTENT [[
#include "support/unit_folder.hpp"
std::filesystem::path pset::unit_folder() { return R"(@CMAKE_CURRENT_SOURCE_DIR@)"; }
]])
add_library(unit_folder OBJECT ${CMAKE_CURRENT_BINARY_DIR}/unit_folder.cpp)
target_include_directories(unit_folder PRIVATE ${PROJECT_SOURCE_DIR}/tests)

file(GLOB entries CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *)
list(REMOVE_ITEM entries CMakeLists.txt)
foreach(name IN LISTS entries)
  file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cpp)
  add_executable(test_${name} ${sources})
  pset_test_program(test_${name})
  target_link_libraries(test_${name} PRIVATE pset_${name} GTest::gmock_main ${RAPIDCHECK_LIBRARY})
  # The simulator's tests take minutes in turn, so they run in shards, side by side.
  set(shards 1)
  if(name STREQUAL sim)
    set(shards 16)
  endif()
  foreach(shard RANGE 1 ${shards})
    math(EXPR index "${shard} - 1")
    add_test(NAME ${name}.${shard} COMMAND test_${name} WORKING_DIRECTORY ${PROJECT_BINARY_DIR})
    set_property(TEST ${name}.${shard}
                 PROPERTY ENVIRONMENT GTEST_TOTAL_SHARDS=${shards} GTEST_SHARD_INDEX=${index})
  endforeach()
endforeach()
target_link_libraries(test_daemon PRIVATE unit_folder)
target_link_libraries(test_storage PRIVATE unit_folder)
target_link_libraries(test_directory PRIVATE pset_planning)
target_link_libraries(test_planning PRIVATE pset_layout_file pset_client)
