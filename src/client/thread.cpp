#include "client/thread.hpp"

#include <link.h>
#include <pthread.h>
#include <sched.h>

#include <csignal>
#include <span>

#include "base/descriptor.hpp"

namespace pset {
namespace {

constexpr size_t kOwnStackBytes = size_t{1} << 20;

// The program's signals are for the program's threads.
class SignalsBlocked {
 public:
  SignalsBlocked() {
    sigset_t all;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_SETMASK, &all, &before_);
  }
  ~SignalsBlocked() { ::pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

// glibc takes a thread's copy of all thread-local data out of its stack, and models have megabytes.
size_t stack_bytes() {
  size_t bytes = kOwnStackBytes;
  const auto add_module = [](dl_phdr_info* module, size_t /*size*/, void* total) {
    for (const ElfW(Phdr) & segment : std::span(module->dlpi_phdr, module->dlpi_phnum)) {
      if (segment.p_type != PT_TLS) continue;
      // The start and the end of the data, and the stack's own, are each aligned.
      *static_cast<size_t*>(total) += segment.p_memsz + 3 * segment.p_align;
    }
    return 0;
  };
  ::dl_iterate_phdr(add_module, &bytes);
  return bytes;
}

// A new thread inherits its maker's real-time priority, and at the same one it would get no turn
// beside a program that computes. The kernel keeps a little of each core for ordinary threads.
void make_way_for(pthread_t thread) {
  sched_param rank{};
  if (::sched_getscheduler(0) != SCHED_FIFO || ::sched_getparam(0, &rank) != 0) return;
  ++rank.sched_priority;
  if (::pthread_setschedparam(thread, SCHED_FIFO, &rank) == 0) return;
  rank.sched_priority = 0;
  ::pthread_setschedparam(thread, SCHED_OTHER, &rank);
}

}  // namespace

Result<> start_thread(void* (*body)(void*), void* argument) {
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  ::pthread_attr_setstacksize(&attributes, stack_bytes());
  const SignalsBlocked blocked;
  pthread_t thread{};
  errno = ::pthread_create(&thread, &attributes, body, argument);
  Result<> started = errno == 0 ? Result<>() : fail_errno("start the library's thread");
  if (started) make_way_for(thread);
  ::pthread_attr_destroy(&attributes);
  return started;
}

}  // namespace pset
