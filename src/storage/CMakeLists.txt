pset_library(storage pset_agreement)
