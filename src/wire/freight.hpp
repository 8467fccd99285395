// Long messages for one peer, cut into pieces so that short ones can pass between them. No I/O.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.hpp"

namespace pset {

constexpr size_t kMaxFreightBytes = size_t{1} << 30;  // of one message

struct Piece {
  static constexpr size_t kHeaderBytes = 24;

  uint64_t message = 0;
  uint64_t topic = 0;
  uint32_t size = 0;  // of the message
  uint32_t offset = 0;
  std::string_view bytes;

  void append_to(std::string& body) const;
  // It points into `body`.
  [[nodiscard]] static Result<Piece> read(std::string_view body);
};

// The sender's side. A message stays until the peer's kernel has it, so a new link goes on where
// the last one stopped.
class Freight {
 public:
  void add(uint64_t message, uint64_t topic, std::string_view body);
  [[nodiscard]] bool has(uint64_t topic) const;
  // Drops the messages that have not begun, and whose topics lie from `first` through `last`.
  void withdraw(uint64_t first, uint64_t last);
  [[nodiscard]] bool empty() const { return loads_.empty(); }
  [[nodiscard]] size_t unsent_bytes() const { return end_ - sent_; }
  // Whether the next piece begins a message. These two need unsent bytes.
  [[nodiscard]] bool is_between_messages() const { return next().begin == sent_; }
  // Valid until the next change.
  [[nodiscard]] Piece take(size_t most_bytes);
  // All that was taken has arrived, but for so many bytes at most. Returns how many that adds.
  size_t confirm(size_t outstanding_bytes);
  // What is not confirmed will be taken again.
  void rewind() { sent_ = confirmed_; }

 private:
  struct Load {
    uint64_t message;
    uint64_t topic;
    uint64_t begin;  // positions count the bytes of all messages
    std::string body;

    [[nodiscard]] uint64_t end() const { return begin + body.size(); }
  };

  [[nodiscard]] const Load& next() const;

  std::deque<Load> loads_;
  uint64_t confirmed_ = 0;
  uint64_t sent_ = 0;
  uint64_t end_ = 0;
};

// The receiver's side. A message with a hole is lost.
class Assembly {
 public:
  // False if the piece is of no use.
  bool add(const Piece& piece);
  // The message, once, when it is whole.
  [[nodiscard]] std::optional<std::string> take();

 private:
  std::optional<uint64_t> message_;
  size_t size_ = 0;
  size_t received_ = 0;
  std::string body_;
};

}  // namespace pset
