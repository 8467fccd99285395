// One end of a stream socket to a child, with buffers. It carries PMI or encoded messages.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/codec.hpp"
#include "base/descriptor.hpp"
#include "os/poll_set.hpp"

namespace pset::launch {

class Connection {
 public:
  Connection() = default;
  explicit Connection(Descriptor socket) : socket_(std::move(socket)) {}

  // Makes a new socket, and returns its other end, which blocks.
  [[nodiscard]] Result<Descriptor> open();
  [[nodiscard]] bool is_open() const { return static_cast<bool>(socket_); }
  [[nodiscard]] int descriptor() const { return socket_.get(); }
  // The process that wrote what exchange() read last, if the socket is from open().
  [[nodiscard]] pid_t writer() const { return writer_.pid; }
  void close() { *this = {}; }

  // `on_input` is called after each exchange().
  void watch(Poller& poller, std::function<void()> on_input);
  // Writes and reads what it can without blocking. At the end of input it is no longer open.
  void exchange();

  void write(std::string_view bytes);
  [[nodiscard]] bool has_output() const { return !output_.empty(); }
  [[nodiscard]] std::string_view unread() const { return input_; }
  // The first of those.
  [[nodiscard]] std::string take_bytes(size_t count);

  template <class Message>
  [[nodiscard]] static std::string frame(const Message& message) {
    std::string bytes = encode(message);
    return bytes.insert(0, fmt::format("{}\n", bytes.size()));
  }
  // Only for a peer that is our own program.
  template <class Message>
  [[nodiscard]] std::optional<Message> take() {
    const std::optional<std::string> bytes = take_frame();
    if (!bytes) return std::nullopt;
    return decode<Message>(*bytes).value();
  }

 private:
  void flush();
  [[nodiscard]] std::optional<std::string> take_frame();

  Descriptor socket_;
  ucred writer_{};
  std::string input_;
  std::string output_;
  size_t written_ = 0;  // of output_
};

// From now on the kernel tells who wrote what is received on this socket.
void name_senders(int socket);
// As recv(), without blocking. The sender's `pidfd` comes on a socket that asks for pidfds.
[[nodiscard]] ssize_t receive(int socket, void* bytes, size_t size, ucred& sender,
                              Descriptor* pidfd = nullptr);

// Blocks until all is written, or the descriptor fails.
// False, with errno set, if it can't.
bool write_all(int descriptor, std::string_view bytes);

}  // namespace pset::launch
