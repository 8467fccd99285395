add_executable(bench-fence stand_in.cpp bare_tree.cpp)
target_link_libraries(bench-fence PRIVATE pset_client bench_links)
pset_link_lean(bench-fence)
