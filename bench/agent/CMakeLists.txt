pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(pset-bench-agent ${sources})
target_include_directories(pset-bench-agent PRIVATE ..)
target_link_libraries(pset-bench-agent PRIVATE pset::static pset_base PkgConfig::nghttp2
                      nlohmann_json::nlohmann_json)
pset_link_lean(pset-bench-agent)
