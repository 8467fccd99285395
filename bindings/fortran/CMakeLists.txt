# Static, since a module and its code belong to the compiler that made them.
file(GLOB sources CONFIGURE_DEPENDS *.f90)
add_library(pset_fortran STATIC ${sources})
add_library(pset::fortran ALIAS pset_fortran)
set(modules ${CMAKE_CURRENT_BINARY_DIR}/modules)
set_target_properties(pset_fortran PROPERTIES EXPORT_NAME fortran Fortran_MODULE_DIRECTORY ${modules})
target_include_directories(pset_fortran PUBLIC $<BUILD_INTERFACE:${modules}>)
target_compile_options(pset_fortran PRIVATE $<$<Fortran_COMPILER_ID:GNU>:-std=f2008 -Wall -Wextra>)
target_link_libraries(pset_fortran PUBLIC pset::pset)
