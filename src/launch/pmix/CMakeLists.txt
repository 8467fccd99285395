add_executable(pset-pmix accept_filter.cpp in_place_addresses.cpp in_place_deaths.cpp
                         in_place_server.cpp main.cpp registration.cpp)
target_link_libraries(pset-pmix PRIVATE pset_launch PkgConfig::pmix)
