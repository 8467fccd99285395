#include "directory/planner.hpp"
