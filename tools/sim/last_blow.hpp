// One fault in a job that has settled, and the time within which its victims must be out. It finds
// what the earlier faults and commands have left behind in the detector.
#pragma once

#include "sim/workload.hpp"

namespace pset::sim {

void strike_last_blow(Cluster& cluster, Population& population, Workload& workload);

}  // namespace pset::sim
