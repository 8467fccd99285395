pset_library(directory pset_base)

# A target of its own, so that libpset does not link toml++.
get_target_property(sources pset_directory SOURCES)
list(FILTER sources EXCLUDE REGEX "/layout_file\\.cpp$")
set_target_properties(pset_directory PROPERTIES SOURCES "${sources}")
add_library(pset_layout_file STATIC layout_file.cpp)
target_link_libraries(pset_layout_file PUBLIC pset_directory PRIVATE tomlplusplus::tomlplusplus)
