pset_library(launch pset::static pset_fence pset_flush pset_storage pset_wire Threads::Threads util
             PkgConfig::hwloc)
foreach(folder ../os ../proctrack ../wrapper affinity policy pmi environment stdio membership speed
               world node)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  target_sources(pset_launch PRIVATE ${sources})
endforeach()

if(PSET_PMIX)
  add_subdirectory(pmix)
endif()
