// Threads that take no signals.
#pragma once

#include <csignal>
#include <thread>

namespace pset::launch {

// It has every signal blocked from its first instruction on. So the main thread gets them all, and
// a write to a closed pipe only fails.
template <class Body>
[[nodiscard]] std::thread start_quiet_thread(Body body) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread thread(std::move(body));
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return thread;
}

}  // namespace pset::launch
