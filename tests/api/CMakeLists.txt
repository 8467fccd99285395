# The contract of pset.h, checked through the shared library against real daemons. It is C++ so
# that the sanitizers can watch the library's threads.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(test_api ${sources})
pset_test_program(test_api)
target_link_libraries(test_api PRIVATE pset::pset pset_local pset_agreement pset_layout_file GTest::gmock_main)
target_compile_definitions(test_api PRIVATE PSETD="$<TARGET_FILE:psetd>")
add_dependencies(test_api psetd)
foreach(suite IN ITEMS Arguments Changes Computing Daemons Deaths Meetings Reads Threads Touch Values)
  add_test(NAME api.${suite} COMMAND test_api --gtest_filter=${suite}.*)
endforeach()

add_executable(test_large_tls large_tls.c)
set_target_properties(test_large_tls PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
target_link_libraries(test_large_tls PRIVATE pset::pset)
add_test(NAME api.LargeTls COMMAND test_large_tls)
