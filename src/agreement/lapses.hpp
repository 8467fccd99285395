// A coordinator's counts of silent daemons, which each beat carries for its successor.
#pragma once

#include <vector>

#include "base/bitmap.hpp"

namespace pset {

// For how long a daemon has been silent or ailing.
struct Lapse {
  NodeId node;
  Duration length{};

  static constexpr bool kPacked = true;
  [[nodiscard]] bool valid() const {
    return node.value < kMaxNodes && length >= Duration() && length <= std::chrono::years(10);
  }
  PSET_FIELDS(node, length)
};

// They are sent as a few bitmaps, since the thousands behind a cut share one or two lengths. Of
// more lengths than that, the shorter ones arrive as the least, which can only delay a verdict.
struct Lapses : std::vector<Lapse> {
  static constexpr size_t kMostLengths = 8;

  struct Group {
    Duration length{};
    Bitmap nodes;
    [[nodiscard]] bool valid() const { return Lapse{.length = length}.valid(); }
    PSET_FIELDS(length, nodes)
  };
  struct Encoded {
    std::vector<Group> groups;
    [[nodiscard]] bool valid() const;
    PSET_FIELDS(groups)
  };

  // NOLINTNEXTLINE(google-explicit-constructor): it differs from a vector only on the wire
  Lapses(std::vector<Lapse> rows = {}) : vector(std::move(rows)) {}

  [[nodiscard]] Encoded encoded() const;
  [[nodiscard]] static Lapses decoded(const Encoded& encoded);
};

}  // namespace pset
