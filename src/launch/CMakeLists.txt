pset_library(launch pset::static pset_fence Threads::Threads)

if(PSET_PMIX)
  add_subdirectory(pmix)
endif()
