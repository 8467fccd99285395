# pset_library(NAME DEPENDENCY...): the static library pset_NAME, from this folder's sources.
# A main.cpp is left out, for the folder's program.
function(pset_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(pset_${name} STATIC ${sources})
  target_link_libraries(pset_${name} PUBLIC ${ARGN})
  target_compile_options(pset_${name} PRIVATE -ffunction-sections)  # for pset_gather_hot_code
  pset_precompiled(pset_${name})
endfunction()

# pset_gather_hot_code(TARGET): puts the functions that a wake-up runs side by side. Each page of
# code costs a walk of cold page tables. tools/hot-code makes the list, from the map.
function(pset_gather_hot_code target)
  set(script ${PROJECT_SOURCE_DIR}/cmake/hot_code.ld)
  target_link_options(${target} PRIVATE LINKER:-T,${script}
                      LINKER:-Map,${PROJECT_BINARY_DIR}/${target}.map)
  set_property(TARGET ${target} APPEND PROPERTY LINK_DEPENDS ${script})
endfunction()

# pset_link_lean(PROGRAM): for a program that sleeps, wakes cache-cold and does little. One image at
# a fixed address takes about a quarter off each wake-up. Only the C library stays shared.
function(pset_link_lean program)
  if(NOT PSET_SANITIZE)
    target_link_options(${program} PRIVATE -no-pie -static-libstdc++ -static-libgcc)
  endif()
endfunction()
