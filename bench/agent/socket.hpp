// A blocking TCP connection.
#pragma once

#include <chrono>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "agent/plan.hpp"
#include "base/descriptor.hpp"

namespace pset::bench {

// The server refused the connection, or has closed it.
struct Disconnected : std::runtime_error {
  using runtime_error::runtime_error;
};

class Socket {
 public:
  explicit Socket(const Endpoint& server);

  void send(std::string_view bytes);
  // Waits for some bytes, and appends them.
  void receive(std::string& bytes);
  [[nodiscard]] bool readable_within(std::chrono::milliseconds patience);

 private:
  Descriptor socket_;
};

// Both peers' framing has a length of four bytes, most significant first. Takes the first frame out
// of `bytes` if it is whole, and drops the `skip` bytes that stand before its length.
[[nodiscard]] std::optional<std::string> take_frame(std::string& bytes, size_t skip = 0);
[[nodiscard]] std::string make_frame(std::string_view body);

}  // namespace pset::bench
