// What a job without a quorum waits for, in words.
#pragma once

#include <string>

#include "local/admin.hpp"

namespace pset::cli {

// In the terms of the quorum rule, as agreement/quorum.hpp has it.
[[nodiscard]] std::string what_is_missing(const admin::Status& status);

}  // namespace pset::cli
