pset_library(planning pset_directory)
