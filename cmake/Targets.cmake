# pset_library(NAME DEPENDENCY...): the static library pset_NAME, from this folder's sources.
# A main.cpp is left out, for the folder's program.
function(pset_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(pset_${name} STATIC ${sources})
  target_link_libraries(pset_${name} PUBLIC ${ARGN})
endfunction()
