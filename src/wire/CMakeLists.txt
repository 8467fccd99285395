pset_library(wire pset_agreement PkgConfig::uv_static ${SODIUM_ARCHIVE})
