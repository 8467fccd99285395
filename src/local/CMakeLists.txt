pset_library(local pset_directory)
