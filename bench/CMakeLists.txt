add_subdirectory(calls)
add_subdirectory(agent)
add_subdirectory(barrier)
