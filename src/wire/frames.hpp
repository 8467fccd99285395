// Authenticated frames, for one direction of a link: a length, a tag and a body. The tag covers the
// frame's number, so none can be dropped, repeated or moved unnoticed. No I/O.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "wire/digest.hpp"

namespace pset {

constexpr size_t kFrameHeaderBytes = 20;
constexpr size_t kMaxFrameBytes = size_t{64} << 20;  // of a body

enum class FrameKind : uint8_t {
  kPlain,
  kPiece,            // of a longer message: see freight.hpp
  kWatched,          // its sender will copy it, unless it is acknowledged at once
  kWatchedAfterLoss  // likewise, and its sender's links have lately lost packets
};

struct Frame {
  std::string_view body;
  Digest digest;
  FrameKind kind = FrameKind::kPlain;
};

class FrameWriter {
 public:
  explicit FrameWriter(const Key& key) : key_(key) {}
  // The body must follow.
  void append_header(std::string& output, size_t size, const Digest& digest,
                     FrameKind kind = FrameKind::kPlain);

 private:
  Key key_;
  uint64_t count_ = 0;
};

class FrameReader {
 public:
  explicit FrameReader(const Key& key) : key_(key) {}
  // Takes the next frame off `input`, if all of it is there. The body points into `input`.
  [[nodiscard]] Result<std::optional<Frame>> take(std::string_view& input,
                                                  const Digester& digester);

 private:
  Key key_;
  uint64_t count_ = 0;
};

}  // namespace pset
