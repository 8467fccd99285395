pset_library(launch pset::static pset_fence pset_keep pset_storage pset_wire Threads::Threads util
             PkgConfig::hwloc)

add_subdirectory(libpmi)
add_subdirectory(preload)
if(PSET_PMIX)
  add_subdirectory(pmix)
endif()
