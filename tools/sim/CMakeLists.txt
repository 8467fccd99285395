pset_library(sim pset_desk pset_client Threads::Threads)
target_include_directories(pset_sim PUBLIC ${PROJECT_SOURCE_DIR}/tools)

add_executable(pset-sim main.cpp)
target_link_libraries(pset-sim PRIVATE pset_sim CLI11::CLI11)
