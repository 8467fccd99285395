#include "directory/family.hpp"

#include "base/hash.hpp"

namespace pset {

Family family_named(std::string_view name) {
  return Family(name.empty() ? 0 : hash_bytes(name) % UINT32_MAX + 1);
}

bool is_launched(Family family) {
  return family == family_named(kLaunchersFamily) || family == family_named(kBlocksFamily);
}

}  // namespace pset
