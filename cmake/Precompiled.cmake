# Other people's headers take about 4 s in each source file, so they are compiled once. Ours are not
# among them, so that an edit rebuilds only what includes it.
set(PSET_COMMON_HEADERS
    <algorithm> <array> <atomic> <chrono> <deque> <filesystem> <functional> <list> <map> <memory>
    <mutex> <optional> <set> <span> <string> <thread> <unordered_map> <variant> <vector>
    <fmt/format.h> <tl/expected.hpp>)
set(CMAKE_CXX_COMPILE_OPTIONS_PIE -fPIC)  # a program can't use a header made with other flags

function(pset_add_headers name)
  file(CONFIGURE OUTPUT ${name}.cpp CONTENT "")
  add_library(${name} OBJECT ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  target_link_libraries(${name} PRIVATE pset_fmt_headers tl::expected)
  target_precompile_headers(${name} PRIVATE ${PSET_COMMON_HEADERS} ${ARGN})
endfunction()

pset_add_headers(pset_headers)
if(PSET_TESTS)
  find_package(GTest REQUIRED)
  pset_add_headers(pset_test_headers <gmock/gmock.h>)
  target_link_libraries(pset_test_headers PRIVATE GTest::gmock)
endif()

function(pset_precompiled target)
  target_precompile_headers(${target} REUSE_FROM pset_headers)
endfunction()

# A test's own code runs once, so it is not worth optimizing. The libraries that it calls still are.
function(pset_test_program target)
  target_precompile_headers(${target} REUSE_FROM pset_test_headers)
  target_compile_options(${target} PRIVATE -O1)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  set_target_properties(${target} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
endfunction()
