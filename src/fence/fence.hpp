// One fence at one node, from the time its launcher gives. Bytes flow up and down as they come, so
// every level of the tree works at once. The same parts always make the same streams, so a node
// that has restarted and is given its part again can go on from any byte.
#pragma once

#include <functional>
#include <memory>

#include "fence/early.hpp"
#include "fence/gathering.hpp"
#include "fence/place.hpp"

namespace pset::fence {

// Where a result is kept. It grows at its end.
class Store {
 public:
  virtual ~Store() = default;
  [[nodiscard]] virtual Result<> append(std::string_view bytes) = 0;
};

// Some of a result, behind the header that it came with.
struct Slice {
  std::shared_ptr<Store> store;
  uint32_t offset = 0;
  uint32_t size = 0;
  Digest digest;  // of the whole packet
};

struct Send {
  Address to;
  std::string body;
  std::optional<Slice> rest;  // of the body
};

using DigestOf = std::function<Digest(std::string_view)>;

// What one step sends, and how many more bytes it may move.
struct Step {
  std::vector<Send> sends;
  int64_t allowance = 0;
};

// After an error, make no further call.
class Fence {
 public:
  // `place` must outlive the fence.
  Fence(Time now, FenceId id, const Place& place, std::string_view bytes,
        std::shared_ptr<Store> store, DigestOf digest_of);

  // Ignores a packet from any node but its neighbours in the tree.
  [[nodiscard]] Result<> receive(Time now, Address from, const Packet& packet);
  void catch_up(Time now, const EarlyStream& stream);
  [[nodiscard]] Result<> flush(Time now, Step& step);
  [[nodiscard]] Time deadline() const;

  // Null until this node has all of it. Children may still need it after that.
  [[nodiscard]] std::shared_ptr<Store> result() const;
  // Tells the parent, once, that this node has the result. That word may be lost.
  void confirm_result(Step& step);
  // This node has the result, and a child has yet to confirm it.
  [[nodiscard]] bool owes_result() const;
  // Whether it has ended with no result, here and at every other node.
  [[nodiscard]] bool too_large() const { return down_.extent().total == 0U; }

 private:
  [[nodiscard]] Result<> take_result(Time now, const Chunk& chunk, std::string_view bytes,
                                     const Digest& digest);
  [[nodiscard]] std::optional<size_t> child_at(Address address) const;
  void acknowledge(Time now, Step& step);
  [[nodiscard]] Result<> send_up(Time now, Step& step);
  void send_down(Step& step);
  [[nodiscard]] std::optional<uint32_t> next_down() const;

  FenceId id_;
  const Place& place_;
  Gathering gathering_;
  Outflow up_;
  Inflow down_;
  bool confirmed_ = false;
  std::shared_ptr<Store> store_;
  DigestOf digest_of_;
  std::vector<Digest> digests_;  // of the result's packets, which are the same on every hop
  std::vector<Outflow> to_children_;
};

}  // namespace pset::fence
