// Answers other launchers for as long as this one lives, whether or not it is in their worlds.
#pragma once

#include <functional>

#include "keep/store.hpp"
#include "keep/threads.hpp"
#include "keep/transfer.hpp"

namespace pset::keep {

class Server {
 public:
  // Callers that have yet to show the key. They take no thread, and make room as at a daemon.
  static constexpr size_t kMostUnproven = 256;

  // Gives a world's store, or null if this launcher has nothing of that world.
  using FindStore = std::function<std::shared_ptr<Store>(const std::string& world)>;
  // Takes a Put, a Message or a Deposit, on the thread of its link.
  using WorldHandler = std::function<void(Link&, const Envelope&)>;

  // `identity` has the address of `listener`.
  Server(const Identity& identity, Descriptor listener, FindStore find_store, WorldHandler handler);

  [[nodiscard]] Result<> start();
  // From now on, nobody should count on our copies.
  void note_leaving() { leaving_ = true; }
  void reap() { threads_.reap(); }

 private:
  void accept_calls();
  void admit(Descriptor socket);
  void serve(Link& link);
  [[nodiscard]] Held list(Store* store, const List& asked) const;

  const Identity identity_;
  const Descriptor listener_;
  const FindStore find_store_;
  const WorldHandler handler_;
  std::atomic<bool> leaving_ = false;
  std::list<Link> unproven_;  // oldest first
  Threads threads_;
};

}  // namespace pset::keep
