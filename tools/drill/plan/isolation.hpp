// Which simulated processes get an OS process of their own, so that they can be killed or frozen.
#pragma once

#include "plan/plan.hpp"

namespace pset::drill {

// By slot. Who is alive and in which set when an event comes is not known beforehand, so these are
// each event's victims as drawn from the first layout, some stand-ins for victims that other faults
// get to first, and a few spares. In a small job it is everyone.
[[nodiscard]] std::vector<bool> choose_lone_slots(const Plan& plan);

}  // namespace pset::drill
