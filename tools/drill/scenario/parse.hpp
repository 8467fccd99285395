// What the two halves of the scenario parser share.
#pragma once

#include "scenario/section.hpp"

namespace pset::drill {

constexpr double kLongestRunSeconds = 7 * 86400;
constexpr uint32_t kMostNodes = 60000;

// The position in `scenario.sets` of the set that `key` names.
uint32_t find_set(const Scenario& scenario, const Section& section, std::string_view key,
                  const std::string& name);

// Reads every [[event]]. The rest of `scenario` must be there already.
void parse_events(const std::vector<Section>& sections, Scenario& scenario);

}  // namespace pset::drill
