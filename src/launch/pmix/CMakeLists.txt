add_executable(pset-pmix main.cpp registration.cpp)
target_link_libraries(pset-pmix PRIVATE pset_launch PkgConfig::pmix)
