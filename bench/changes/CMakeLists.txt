add_executable(bench-changes main.cpp)
target_link_libraries(bench-changes PRIVATE pset_planning)
