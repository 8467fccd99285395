add_subdirectory(calls)
