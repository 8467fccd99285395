file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(bench-rates ${sources})
# With the shared library, so that a baseline's can take its place.
target_link_libraries(bench-rates PRIVATE pset::pset bench_grpc nlohmann_json::nlohmann_json)
