pset_library(cli pset_launch pset::static pset_local pset_layout_file pset_storage pset_wire pset_node
             CLI11::CLI11 nlohmann_json::nlohmann_json)
file(GLOB parts CONFIGURE_DEPENDS commands/*.cpp history/*.cpp run/*.cpp)
target_sources(pset_cli PRIVATE ${parts})
# This code waits for daemons or people, so a quick build is worth more.
target_compile_options(pset_cli PRIVATE -O1)
target_compile_definitions(pset_cli PRIVATE PSET_VERSION="${PROJECT_VERSION}")

add_executable(pset_command main.cpp)
set_target_properties(pset_command PROPERTIES OUTPUT_NAME pset)
target_link_libraries(pset_command PRIVATE pset_cli)
add_dependencies(pset_command pset-preload pset-exits pset-pmi pset-flush)
if(PSET_PMIX)
  add_dependencies(pset_command pset-pmix)
endif()
