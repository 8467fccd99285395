add_executable(bench-month-rank rank.cpp)
target_link_libraries(bench-month-rank PRIVATE pset::static)

add_executable(bench-aged-log aged_log.cpp)
target_link_libraries(bench-aged-log PRIVATE pset_planning pset_storage)
