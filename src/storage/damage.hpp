// Values of StoredLog::damage() that a reader acts on.
#pragma once

#include <string_view>

namespace pset {

// The log's own snapshot is sound.
constexpr std::string_view kLacksArchive = "its archive is missing, cut short or damaged";

}  // namespace pset
