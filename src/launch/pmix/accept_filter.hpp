// libpmix listens on a TCP port of the loopback, and trusts a caller before it asks who that is:
// one that says nothing blocks its thread, and one that says nonsense can crash it. So the doorman
// stands in for the accept() that it calls, and turns other users away.
#pragma once

#include <functional>

namespace pset::launch {

// The task runs on a thread of libpmix's, so it must not wait for libpmix.
void before_first_caller(std::function<void()> task);

}  // namespace pset::launch
