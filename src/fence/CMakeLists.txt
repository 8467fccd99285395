pset_library(fence pset_local pset_agreement)
