add_executable(bench-calls-c calls.c)
target_link_libraries(bench-calls-c PRIVATE pset::pset)

if(PSET_FORTRAN)
  add_executable(bench-calls-fortran calls.f90)
  target_link_libraries(bench-calls-fortran PRIVATE pset::fortran)
endif()
