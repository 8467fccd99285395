// psetd: one runs on each node of a job.
#include <fcntl.h>
#include <malloc.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <csignal>

#include "base/standard_descriptors.hpp"
#include "daemon/daemon.hpp"
#include "daemon/handover.hpp"
#include "daemon/log_shelving.hpp"

namespace pset {
namespace {

constexpr int kKeptHeapBytes = 3 << 20;

int report(const Result<>& outcome) {
  if (outcome) return 0;
  Logger(STDERR_FILENO).say("psetd: " + outcome.error().message);
  return outcome.error().status == PSET_BAD_ARGUMENT ? 2 : 1;
}

// Since Linux 6.12, a thread with a shorter time slice takes the core from a rank that spins there,
// and need not wait for that one's slice to end. It gets no more time for it. Older kernels ignore
// the slice, and threads inherit it.
void ask_for_short_slices() {
  constexpr uint64_t kSliceNanoseconds = 500'000;
  struct {  // the kernel's sched_attr, which C libraries don't declare
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime, deadline, period;
  } attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  if (attributes.policy != SCHED_OTHER) return;
  attributes.runtime = kSliceNanoseconds;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void prepare_process() {
  ask_for_short_slices();
  fill_standard_descriptors();
  // Each would end the process, where a failed call can be handled.
  for (const int signal : {SIGPIPE, SIGXFSZ}) std::signal(signal, SIG_IGN);
  // Schedulers send these to every step of a job, as warnings that are meant for the program.
  for (const int signal :
       {SIGHUP, SIGUSR1, SIGUSR2, SIGXCPU, SIGALRM, SIGVTALRM, SIGPROF, SIGIO, SIGPWR, SIGSTKFLT}) {
    std::signal(signal, SIG_IGN);
  }
  for (int signal = SIGRTMIN; signal <= SIGRTMAX; ++signal) std::signal(signal, SIG_IGN);
  // As with nohup, what the launcher ignores stays ignored. SIGINT still stops the daemon.
  if (struct sigaction given{};
      ::sigaction(SIGTERM, nullptr, &given) == 0 && given.sa_handler == SIG_IGN) {
    sigset_t term;
    ::sigemptyset(&term);
    ::sigaddset(&term, SIGTERM);
    ::sigprocmask(SIG_BLOCK, &term, nullptr);
  }
  if (rlimit files{}; ::getrlimit(RLIMIT_NOFILE, &files) == 0) {
    files.rlim_cur = files.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &files);
  }
  // Each large entry passes through several buffers. Memory that went back to the kernel after one
  // would be faulted in again for the next.
  for (const int threshold : {M_MMAP_THRESHOLD, M_TRIM_THRESHOLD})
    ::mallopt(threshold, kKeptHeapBytes);
  // Each thread's own heap would keep as much, and malloc_trim does not shorten those.
  ::mallopt(M_ARENA_MAX, 1);
}

// Until the loop runs, the daemon may be waiting for a disk that hangs. It has promised nothing
// yet.
void exit_on_signals() {
  for (const int signal : {SIGTERM, SIGINT}) std::signal(signal, [](int) { std::_Exit(0); });
}

Result<> serve_once(const std::shared_ptr<const DaemonOptions>& shared, bool superseded) {
  exit_on_signals();
  const DaemonOptions& options = *shared;
  Result<DirectoryLock> lock = [&] {
    Logger logger(STDERR_FILENO);
    for (const std::string& remark : options.remarks) logger.say(remark);
    return take_over(options, logger).and_then([&](DirectoryLock taken) {
      return (superseded ? put_away(options.dir, options.job, logger) : Result<>()).map([&] {
        return std::move(taken);
      });
    });
  }();
  if (!lock) return tl::unexpected(lock.error());
  uv_loop_t loop;
  if (const int error = uv_loop_init(&loop); error != 0) {
    return fail(PSET_SYSTEM_ERROR, "cannot make an event loop: {}", uv_strerror(error));
  }
  Result<> outcome = Daemon(&loop, shared).run(std::move(*lock));
  uv_run(&loop, UV_RUN_NOWAIT);
  uv_loop_close(&loop);
  return outcome;
}

int serve(DaemonOptions given) {
  const auto options = std::make_shared<const DaemonOptions>(std::move(given));
  Result<> outcome = serve_once(options, false);
  while (!outcome && asks_for_restart(outcome.error()))
    outcome = serve_once(options, outcome.error().status == PSET_SUPERSEDED);
  return report(outcome);
}

}  // namespace
}  // namespace pset

int main(int count, char** arguments) try {
  using namespace pset;
  prepare_process();
  exit_on_signals();
  auto parsed = parse_daemon_options({arguments, static_cast<size_t>(count)});
  if (!parsed) return report(tl::unexpected(parsed.error()));
  if (auto* options = std::get_if<DaemonOptions>(&*parsed)) return serve(std::move(*options));
  fmt::print("{}", std::get<Printout>(*parsed).text);
  return 0;
} catch (const std::system_error& shortage) {
  return pset::report(pset::fail(
      PSET_SYSTEM_ERROR, "the system has refused it a thread or a file: {}", shortage.what()));
} catch (const std::bad_alloc&) {
  return pset::report(pset::fail(PSET_SYSTEM_ERROR, "it is out of memory"));
}
