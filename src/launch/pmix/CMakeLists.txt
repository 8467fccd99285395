add_executable(pset-pmix address_book.cpp deaths.cpp in_place_server.cpp doorman.cpp main.cpp registration.cpp)
target_link_libraries(pset-pmix PRIVATE pset_launch PkgConfig::pmix)
