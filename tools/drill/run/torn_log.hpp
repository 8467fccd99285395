// What a power cut in mid-write leaves on a daemon's disk.
#pragma once

#include <filesystem>

namespace pset::drill {

// Writes the first half of a well-formed record after the last one. A log with no intact header
// stays as it is.
void tear_log(const std::filesystem::path& log);

}  // namespace pset::drill
