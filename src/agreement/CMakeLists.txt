pset_library(agreement pset_base)
