pset_library(wire pset_agreement PkgConfig::uv PkgConfig::sodium)
