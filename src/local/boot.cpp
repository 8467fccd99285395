#include "local/boot.hpp"

#include <cstdlib>

#include "base/files.hpp"
#include "base/hash.hpp"

namespace pset {

BootId read_boot_id() {
  const char* given = std::getenv("PSET_BOOT_ID");
  const std::string text =
      given && *given ? given : read_text_file("/proc/sys/kernel/random/boot_id").value_or("");
  return text.empty() ? BootId() : BootId(hash_bytes(text) % UINT32_MAX + 1);
}

}  // namespace pset
