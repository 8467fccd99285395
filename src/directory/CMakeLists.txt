pset_library(directory pset_base)
