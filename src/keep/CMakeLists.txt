pset_library(keep pset_local pset_wire Threads::Threads)
