# drill_library(FOLDER DEPENDENCY...): the static library pset_drill_FOLDER.
function(drill_library folder)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(pset_drill_${folder} STATIC ${sources})
  target_include_directories(pset_drill_${folder} PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(pset_drill_${folder} PUBLIC ${ARGN})
  pset_precompiled(pset_drill_${folder})
endfunction()

drill_library(rig pset_base Threads::Threads)
drill_library(scenario pset_agreement pset_directory tomlplusplus::tomlplusplus)
drill_library(plan pset_drill_scenario pset_drill_rig)
drill_library(history pset_drill_plan pset_drill_rig nlohmann_json::nlohmann_json)
drill_library(check pset_drill_history)
drill_library(report pset_drill_check)
drill_library(host pset_drill_history)
drill_library(run pset_drill_check pset_drill_host pset_local pset_storage)
find_package(LibLZMA REQUIRED)
drill_library(machines pset_drill_run pset_wire LibLZMA::LibLZMA)

add_library(pset_drill INTERFACE)
target_link_libraries(pset_drill INTERFACE pset_drill_report pset_drill_machines)

add_executable(pset-drill-host host/main.cpp)
target_link_libraries(pset-drill-host PRIVATE pset_drill_host pset::static)

# It lies beside the programs, where pset-drill looks for all that it starts.
add_library(pset-drill-disk MODULE disk/preload.cpp)
target_include_directories(pset-drill-disk PRIVATE . ${PROJECT_SOURCE_DIR}/src
                           ${PROJECT_SOURCE_DIR}/include)
set_target_properties(pset-drill-disk PROPERTIES PREFIX ""
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
# A sanitizer's runtime calls write() before an instrumented one could run.
target_compile_options(pset-drill-disk PRIVATE -fno-sanitize=all)
target_link_options(pset-drill-disk PRIVATE -fno-sanitize=all)

add_executable(pset-drill main.cpp)
target_link_libraries(pset-drill PRIVATE pset_drill CLI11::CLI11)
add_dependencies(pset-drill pset-drill-host pset-drill-disk psetd pset_command)
