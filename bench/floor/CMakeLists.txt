add_library(bench_links STATIC links.cpp)
target_include_directories(bench_links PUBLIC ..)
target_link_libraries(bench_links PUBLIC pset_fence)

add_executable(bench-floor main.cpp log.cpp ../agent/huddle.cpp)
target_link_libraries(bench-floor PRIVATE bench_links)
pset_link_lean(bench-floor)
