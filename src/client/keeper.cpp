#include "client/keeper.hpp"

#include <pthread.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "client/thread.hpp"

namespace pset {
namespace {

constexpr Duration kCountInterval = std::chrono::seconds(1);

// Never destroyed: programs call the library from their own static destructors.
struct Keeper {
  struct Kept {
    std::filesystem::path directory;
    std::weak_ptr<DaemonLink> link;
  };

  Poller poller;
  Descriptor bell;
  Errands errands{bell.get()};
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
      next = std::min(next, link->tend(self.poller, self.errands,
                                       std::ranges::count(signalled, link.get()) > 0));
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

void stay_parent() {
  if (keeper) keeper->errands.note_fork();
  keeper_mutex.unlock();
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
      ::pthread_atfork([] { keeper_mutex.lock(); }, stay_parent, leave_parent);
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
    if (auto started = start_thread(keep, keeper); !started) return tl::unexpected(started.error());
    keeper->running = true;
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
