// Answers other launchers for as long as this one lives, whether or not it is in their world.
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

  // Takes a Put, a Message or a Deposit, on the thread of its link.
  using WorldHandler = std::function<void(Link&, const Request&)>;

  // `identity` has the address of `listener`.
  Server(const Identity& identity, Descriptor listener, Store& store, WorldHandler handler);

  [[nodiscard]] Result<> start();
  // From now on, nobody should count on our copies.
  void note_leaving() { leaving_ = true; }
  void reap() { threads_.reap(); }

 private:
  void accept_calls();
  void admit(Descriptor socket);
  void serve(Link& link);
  void verify(const Part& part);
  void give(Link& link, const Part& part);

  const Identity identity_;
  const Descriptor listener_;
  Store& store_;
  const WorldHandler handler_;
  std::atomic<bool> leaving_ = false;
  std::list<Link> unproven_;  // oldest first
  Threads threads_;
};

}  // namespace pset::keep
