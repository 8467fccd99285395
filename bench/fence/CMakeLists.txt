add_executable(bench-fence stand_in.cpp bare_tree.cpp)
target_include_directories(bench-fence PRIVATE ..)
target_link_libraries(bench-fence PRIVATE pset_client pset_fence)
pset_link_lean(bench-fence)
