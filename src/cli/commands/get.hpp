// pset get
#pragma once

#include "cli/commands.hpp"

namespace pset::cli {

void add_get(Commands& commands);

}  // namespace pset::cli
