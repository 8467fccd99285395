add_executable(pset-pmix doorman.cpp main.cpp registration.cpp)
target_link_libraries(pset-pmix PRIVATE pset_launch PkgConfig::pmix)
