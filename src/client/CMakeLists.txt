pset_library(client pset_local Threads::Threads)
