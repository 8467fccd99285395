#pragma once

#include <filesystem>

namespace pset {

// This checkout's tests/unit, where the released logs are. __FILE__ won't do: the compiler's cache
// can give an object that names another checkout.
std::filesystem::path unit_folder();

}  // namespace pset
