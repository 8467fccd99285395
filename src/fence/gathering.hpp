// The stream that a node sends up: its own part, and then each child's stream in turn.
#pragma once

#include <string>
#include <vector>

#include "fence/flow.hpp"

namespace pset::fence {

class Gathering {
 public:
  Gathering(Time now, std::string own_part, size_t children);

  void receive(Time now, size_t child, const Chunk& chunk, std::string_view bytes);
  void ask(Time now, size_t child) { branches_[child].flow.expect(now); }
  [[nodiscard]] std::optional<Ack> take_ack(Time now, size_t child);
  [[nodiscard]] Time deadline() const;

  // Its total is known once every node of the subtree has given.
  [[nodiscard]] Extent extent() const;
  // Appends bytes within the extent to `out`.
  void read(uint32_t offset, uint32_t size, std::string& out) const;

 private:
  struct Branch {
    Inflow flow;
    std::string bytes;
  };

  [[nodiscard]] bool too_large() const;
  [[nodiscard]] size_t known_total() const;

  std::string own_part_;
  std::vector<Branch> branches_;
};

}  // namespace pset::fence
