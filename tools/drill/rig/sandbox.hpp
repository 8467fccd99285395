// A private network and process table, so that a run touches nothing else and leaves nothing
// behind.
#pragma once

#include <csignal>
#include <cstdint>
#include <functional>

namespace pset::drill {

// The exit code of a body that was told to stop.
constexpr int kInterrupted = 130;

// SIGINT, SIGTERM and SIGHUP.
[[nodiscard]] sigset_t stop_signals();

enum class Network : uint8_t { kPrivate, kMachines };

// Runs `body` in a child that is process 1 of new PID and mount namespaces (and of a user
// namespace, unless we are root). A private network has only a loopback interface. Returns its exit
// code, after the kernel has killed all that it started. If it throws, the cause is printed and the
// code is 2.
//
// The body runs with the stop signals blocked, and must wait for them. It gets those that the
// caller gets, and SIGTERM if the caller dies. The caller must have only one thread.
[[nodiscard]] int run_in_sandbox(Network network, const std::function<int()>& body);

// For the body: kills everything else in its sandbox now, and waits until it is gone.
void kill_sandbox();

}  // namespace pset::drill
