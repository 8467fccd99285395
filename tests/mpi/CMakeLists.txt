# For ./launch-trials.
add_library(doze MODULE doze.c)

# For ./flush-chains.
add_library(bad_disk MODULE bad_disk.c)
target_link_libraries(bad_disk PRIVATE ${CMAKE_DL_LIBS})
set_target_properties(bad_disk PROPERTIES C_VISIBILITY_PRESET default)

# Programs for tests/system/users/test_mpi.py and for ./trials.
if(NOT PSET_MPI)
  return()
endif()

add_library(fault_in_creation MODULE fault_in_creation.c)
target_link_libraries(fault_in_creation PRIVATE MPI::MPI_C)

add_executable(death-after-death death_after_death.c fault_in_creation.c)
target_link_libraries(death-after-death PRIVATE pset::mpi m)

add_library(strict_pmix MODULE strict_pmix.c)
add_library(stalled_replies MODULE stalled_replies.c)
add_library(slow_close MODULE slow_close.c)

foreach(program aborts corners derived diskless edges endings hangs kept leavers long-messages
                own-work partitions peers waits window-plays windows)
  string(REPLACE "-" "_" source ${program})
  add_executable(mpi-${program} ${source}.c)
  target_link_libraries(mpi-${program} PRIVATE pset::mpi)
endforeach()
target_compile_definitions(mpi-kept PRIVATE IN_PLACE)

# For ./flush-chains.
add_executable(mpi-chained chained.c)
target_link_libraries(mpi-chained PRIVATE pset::mpi)
target_compile_definitions(mpi-chained PRIVATE IN_PLACE)

if(PSET_FORTRAN)
  foreach(module F90 F08)
    string(TOLOWER mpi-handles-${module} program)
    add_executable(${program} handles.F90)
    target_compile_definitions(${program} PRIVATE ${module})
    target_link_libraries(${program} PRIVATE pset::mpi_f08)
  endforeach()
endif()

add_executable(mpi-wide-messages long_messages.c)
target_compile_definitions(mpi-wide-messages PRIVATE MEMBERS=10)
target_link_libraries(mpi-wide-messages PRIVATE pset::mpi)

# For ./recovery-times and ./fault-share.
foreach(way RESTART IN_PLACE ULFM)
  string(TOLOWER stepper-${way} program)
  add_executable(${program} stepper.c)
  target_compile_definitions(${program} PRIVATE ${way})
  target_link_libraries(${program} PRIVATE $<$<STREQUAL:${way},IN_PLACE>:pset::mpi> pset::pset
                                           MPI::MPI_C)
endforeach()
