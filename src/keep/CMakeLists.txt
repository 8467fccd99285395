pset_library(keep pset_local pset_wire Threads::Threads ${CMAKE_DL_LIBS})
target_include_directories(pset_keep SYSTEM PRIVATE ${OPENSSL_INCLUDE_DIR})
