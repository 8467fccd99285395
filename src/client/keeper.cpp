#include "client/keeper.hpp"

#include <link.h>
#include <pthread.h>
#include <sched.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <span>

namespace pset {
namespace {

constexpr size_t kOwnStackBytes = size_t{1} << 20;
constexpr Duration kCountInterval = std::chrono::seconds(1);

// Never destroyed: programs call the library from their own static destructors.
struct Keeper {
  struct Kept {
    std::filesystem::path directory;
    std::weak_ptr<DaemonLink> link;
  };

  Poller poller;
  Descriptor bell;
  std::vector<Kept> links;
  std::vector<std::shared_ptr<DaemonLink>>
      disowned;                 // their locks may be held, so they are never freed
  bool running = false;         // its thread
  Time next_count;              // of the threads
  Keeper* inherited = nullptr;  // from before a fork
};

// Held whenever a connection is made or ended, so a fork sees each one whole. Taken before a
// link's.
std::mutex keeper_mutex;
Keeper* keeper = nullptr;
Keeper* inherited_keeper = nullptr;

// A first thread that has exited stays listed, and has no executable. This opens nothing, since the
// program may count on the number of its next descriptor.
bool is_last_thread() {
  constexpr nlink_t kLinksWithTwoThreads = 4;
  char byte = 0;
  struct stat threads {};
  return ::readlink("/proc/self/exe", &byte, 1) < 0 && errno == ENOENT &&
         ::stat("/proc/self/task", &threads) == 0 && threads.st_nlink == kLinksWithTwoThreads;
}

// Nothing if no link or no other thread is left. The thread then ends, since a process lives until
// its last one does.
std::optional<Time> tend_links(Keeper& self, const std::vector<const void*>& signalled) {
  const std::lock_guard lock(keeper_mutex);
  std::erase_if(self.links, [](const Keeper::Kept& kept) { return kept.link.expired(); });
  const Time now = read_clock();
  const bool counts_threads = now >= self.next_count;
  if (counts_threads) self.next_count = now + kCountInterval;
  self.running = !self.links.empty() && !(counts_threads && is_last_thread());
  if (!self.running) return std::nullopt;
  Time next = now + kCountInterval;
  for (const Keeper::Kept& kept : self.links) {
    if (const std::shared_ptr<DaemonLink> link = kept.link.lock()) {
      next = std::min(next, link->tend(self.poller, std::ranges::count(signalled, link.get()) > 0));
    }
  }
  return next;
}

void* keep(void* argument) {
  Keeper& self = *static_cast<Keeper*>(argument);
  ::pthread_setname_np(::pthread_self(), "pset");
  for (std::optional next = Time(); next;) {
    try {
      next = tend_links(self, self.poller.wait(*next));
    } catch (const std::exception&) {
      next = read_clock() + std::chrono::milliseconds(100);  // out of memory, for now
    }
  }
  return nullptr;
}

void leave_parent() {
  if (keeper) {
    for (const Keeper::Kept& kept : keeper->links) {
      if (auto link = kept.link.lock()) keeper->disowned.emplace_back(std::move(link))->disown();
    }
    keeper->inherited = std::exchange(inherited_keeper, keeper);
    keeper = nullptr;
  }
  keeper_mutex.unlock();
}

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

Result<> start_thread(Keeper& self) {
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  ::pthread_attr_setstacksize(&attributes, stack_bytes());
  const SignalsBlocked blocked;
  pthread_t thread{};
  errno = ::pthread_create(&thread, &attributes, keep, &self);
  Result<> started = errno == 0 ? Result<>() : fail_errno("start the library's thread");
  self.running = started.has_value();
  if (started) make_way_for(thread);
  ::pthread_attr_destroy(&attributes);
  return started;
}

Result<> make_keeper() {
  Result<Poller> poller = Poller::create();
  if (!poller) return tl::unexpected(poller.error());
  Result<Descriptor> bell = create_bell();
  if (!bell) return tl::unexpected(bell.error());
  if (auto added = poller->add(bell->get()); !added) return added;
  keeper = new Keeper{std::move(*poller), std::move(*bell)};
  return {};
}

Result<std::shared_ptr<DaemonLink>> add_link(const std::filesystem::path& directory,
                                             DaemonLink* earlier) {
  uint64_t seed = 0;
  if (::getrandom(&seed, sizeof seed, 0) != sizeof seed) return fail_errno("draw a random number");
  auto link = std::make_shared<DaemonLink>(directory, seed, keeper->bell.get());
  return (earlier ? earlier->open_successor(link) : link->open()).map([&] {
    keeper->links.push_back({directory, link});
    ring_bell(keeper->bell.get());
    return link;
  });
}

}  // namespace

Result<std::shared_ptr<DaemonLink>> link_to(const std::filesystem::path& directory) {
  static const int fork_error =
      ::pthread_atfork([] { keeper_mutex.lock(); }, [] { keeper_mutex.unlock(); }, leave_parent);
  if (fork_error != 0) return fail(PSET_SYSTEM_ERROR, "cannot register a handler for fork");

  // The program may change its working directory before the link has to reconnect.
  std::filesystem::path path = std::filesystem::absolute(directory) / "";
  // After a symbolic link, ".." does not undo the step before it.
  if (std::find(path.begin(), path.end(), "..") == path.end()) path = path.lexically_normal();
  const std::lock_guard lock(keeper_mutex);
  if (!keeper) {
    if (auto made = make_keeper(); !made) return tl::unexpected(made.error());
  }
  if (!keeper->running) {
    if (auto started = start_thread(*keeper); !started) return tl::unexpected(started.error());
  }
  std::shared_ptr<DaemonLink> earlier;
  for (const Keeper::Kept& kept : keeper->links) {
    auto link = kept.directory == path ? kept.link.lock() : nullptr;
    if (link && !link->is_spent()) return link;
    if (link && link->has_strays()) earlier = std::move(link);
  }
  return add_link(path, earlier.get());
}

}  // namespace pset
