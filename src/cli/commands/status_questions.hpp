// `pset status --is`: questions that a script can ask without reading any text.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace pset::cli {

[[nodiscard]] std::vector<std::string> states_to_ask_for();

// The exit code: 0 if the job is in one of `states`, and 1 if it is in none. If that can't be told
// it says why on stderr, and gives 125.
[[nodiscard]] int answer_is(const std::filesystem::path& dir,
                            const std::vector<std::string>& states);

}  // namespace pset::cli
