add_executable(bench-stand-in stand_in.c)
add_executable(bench-fork fork.c)

add_executable(bench-phantom phantom.cpp)
target_link_libraries(bench-phantom PRIVATE pset::static pset_fence)
pset_link_lean(bench-phantom)

add_executable(bench-ticker ticker.c)
target_link_libraries(bench-ticker PRIVATE pset::static)
