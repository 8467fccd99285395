// Plays a plan on this machine, from the first daemon's launch to the last record.
#pragma once

#include "plan/plan.hpp"
#include "run/folders.hpp"

namespace pset::drill {

// Call it inside a sandbox. The record is left in folders.journals(). Throws std::runtime_error if
// the job does not start or an event can't be made to happen, and Interrupted if told to stop.
void play(const Plan& plan, const Folders& folders);

}  // namespace pset::drill
