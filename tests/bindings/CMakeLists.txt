# Programs that tests/system/users runs against a live cluster.
find_package(GTest REQUIRED)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)

add_executable(test_header header_test.cpp)
set_target_properties(test_header PROPERTIES CXX_STANDARD 17)
target_link_libraries(test_header PRIVATE pset::static GTest::gmock_main)

if(PSET_FORTRAN)
  add_executable(test_fortran fortran_test.f90)
  target_link_libraries(test_fortran PRIVATE pset::fortran)
endif()
