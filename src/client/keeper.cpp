#include "client/keeper.hpp"

#include <pthread.h>
#include <sys/random.h>

#include <algorithm>
#include <csignal>
#include <thread>

namespace pset {
namespace {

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
  Keeper* inherited = nullptr;  // from before a fork
};

// Held whenever a connection is made or ended, so a fork sees each one whole. Taken before a
// link's.
std::mutex keeper_mutex;
Keeper* keeper = nullptr;
Keeper* inherited_keeper = nullptr;

Time tend_links(Keeper& self, const std::vector<const void*>& signalled) {
  const std::lock_guard lock(keeper_mutex);
  std::erase_if(self.links, [](const Keeper::Kept& kept) { return kept.link.expired(); });
  Time next = kNever;
  for (const Keeper::Kept& kept : self.links) {
    if (const std::shared_ptr<DaemonLink> link = kept.link.lock()) {
      next = std::min(next, link->tend(self.poller, std::ranges::count(signalled, link.get()) > 0));
    }
  }
  return next;
}

[[noreturn]] void keep(Keeper& self) {
  ::pthread_setname_np(::pthread_self(), "pset");
  Time next;
  for (;;) {
    try {
      next = tend_links(self, self.poller.wait(next));
    } catch (const std::exception&) {
      next = read_clock() + std::chrono::milliseconds(100);  // out of memory, for now
    }
  }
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

Result<> start_keeper() {
  Result<Poller> poller = Poller::create();
  if (!poller) return tl::unexpected(poller.error());
  Result<Descriptor> bell = create_bell();
  if (!bell) return tl::unexpected(bell.error());
  if (auto added = poller->add(bell->get()); !added) return added;
  auto fresh = std::make_unique<Keeper>(Keeper{std::move(*poller), std::move(*bell)});
  const SignalsBlocked blocked;
  std::thread(keep, std::ref(*fresh)).detach();
  keeper = fresh.release();
  return {};
}

Result<std::shared_ptr<DaemonLink>> add_link(const std::filesystem::path& directory) {
  uint64_t seed = 0;
  if (::getrandom(&seed, sizeof seed, 0) != sizeof seed) return fail_errno("draw a random number");
  auto link = std::make_shared<DaemonLink>(directory, seed, keeper->bell.get());
  return link->open().map([&] {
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
  const std::filesystem::path path = (std::filesystem::absolute(directory) / "").lexically_normal();
  const std::lock_guard lock(keeper_mutex);
  if (!keeper) {
    if (auto started = start_keeper(); !started) return tl::unexpected(started.error());
  }
  for (const Keeper::Kept& kept : keeper->links) {
    if (kept.directory != path) continue;
    if (auto link = kept.link.lock(); link && !link->is_spent()) return link;
  }
  return add_link(path);
}

}  // namespace pset
