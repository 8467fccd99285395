pset_library(overlay pset_detector)
