pset_library(overlay pset_agreement)
