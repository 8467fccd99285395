pset_library(desk pset_node pset_local)
