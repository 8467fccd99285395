pset_library(detector pset_agreement)
