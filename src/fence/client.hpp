// The launcher's side of a fence. The launchers of one world, one on each node that has members of
// its set, each give some bytes, and each then gets everybody's. Fences are numbered by their
// order, so every launcher must make the same series of them, one at a time.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/descriptor.hpp"
#include "fence/parts.hpp"
#include "fence/world.hpp"

namespace pset::fence {

// What every node gave, in memory that is shared with the daemon. It outlives the client.
class Gathered {
 public:
  [[nodiscard]] static Result<Gathered> map(const Descriptor& file);

  // One for each node, even if it gave nothing, in order of node. They are
  // valid while any copy of this object lives.
  [[nodiscard]] const std::vector<Part>& parts() const { return parts_; }

 private:
  std::shared_ptr<const char> memory_;
  std::vector<Part> parts_;
};

// Keep it for as long as the world runs: if the daemon restarts, the client calls it again and
// gives it back what other nodes may still need. No method blocks.
class Client {
 public:
  // `dir` is the daemon's. A client takes the place of this node's last one for the same version.
  // Open only one for a stamp on each node.
  [[nodiscard]] static Result<Client> open(const std::filesystem::path& dir, const World& world);
  Client(Client&&) noexcept;
  Client& operator=(Client&&) noexcept;
  ~Client();

  // Enters the next fence, once the last has been taken. With no bytes it is a barrier.
  // PSET_BAD_ARGUMENT if they are more than kMaxPartBytes.
  [[nodiscard]] Result<> give(std::string_view bytes);

  // Call take() whenever this is readable, also between fences. It never changes.
  [[nodiscard]] int descriptor() const;
  // The fence's result once, or nothing yet. A fence has no time limit: it waits for a dead node
  // until the set's next version. Errors are final: PSET_SUPERSEDED if the set has a newer version,
  // and PSET_BAD_ARGUMENT if a limit is passed, this node has no member, or another client took
  // over.
  [[nodiscard]] Result<std::optional<Gathered>> take();

 private:
  class State;
  explicit Client(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace pset::fence
