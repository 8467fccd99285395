pset_library(node pset_overlay pset_detector)
