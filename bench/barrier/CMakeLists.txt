add_executable(bench-barrier barrier.cpp)
