add_executable(bench-changes main.cpp)
target_link_libraries(bench-changes PRIVATE pset_planning)
add_executable(bench-repairs repairs.cpp relays.cpp)
target_link_libraries(bench-repairs PRIVATE pset_node)
