// Judges a history: the promises, the scenario's expectations, and the figures.
#pragma once

#include <nlohmann/json.hpp>

#include "history/history.hpp"

namespace pset::drill {

using Json = nlohmann::ordered_json;

struct Report {
  Json json;  // docs/drill.md lists the keys
  // 0 if all held; 1 if a promise or an expectation failed; else 2 if an event had no effect.
  int exit_code = 0;
};

// `history` must be arranged.
[[nodiscard]] Report judge(const History& history);

// A few lines for a person.
[[nodiscard]] std::string summarize(const Json& report);

}  // namespace pset::drill
