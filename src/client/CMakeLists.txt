pset_library(client pset_local pset_storage Threads::Threads)

# The installed libraries hold all that they need. The linker leaves out what no pset_* call reaches.
add_library(pset SHARED $<TARGET_OBJECTS:pset_client>)
target_link_libraries(pset PRIVATE pset_local pset_storage Threads::Threads)
# The library's thread outlives every attachment, so its code must never be unloaded.
target_link_options(pset PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                    LINKER:--as-needed LINKER:-z,nodelete)
set_target_properties(pset PROPERTIES VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}
                      LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

add_library(pset_static STATIC $<TARGET_OBJECTS:pset_client> $<TARGET_OBJECTS:pset_local>
            $<TARGET_OBJECTS:pset_storage> $<TARGET_OBJECTS:pset_agreement>
            $<TARGET_OBJECTS:pset_directory> $<TARGET_OBJECTS:pset_base>)
# Named outright, since a C or Fortran project has no C++ compiler to add them. For a C++ program
# that would override its -static-libstdc++.
target_link_libraries(pset_static INTERFACE $<$<NOT:$<LINK_LANGUAGE:CXX>>:stdc++> m pthread)
set_target_properties(pset_static PROPERTIES OUTPUT_NAME pset EXPORT_NAME static)

foreach(target IN ITEMS pset pset_static)
  set_target_properties(${target} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(${target} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                             $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
endforeach()
add_library(pset::pset ALIAS pset)
add_library(pset::static ALIAS pset_static)
