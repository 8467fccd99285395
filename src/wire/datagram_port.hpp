// A daemon's UDP socket, which has the address and port of its TCP listener.
#pragma once

#include <functional>

#include "wire/stream.hpp"

namespace pset {

class DatagramPort {
 public:
  // Called from the loop, with a packet that is valid during the call.
  using OnPacket = std::function<void(std::string_view)>;

  // A port on a broadcast address is shared with the node's other daemons, and can send there.
  enum class Kind : uint8_t { kUnicast, kBroadcast };

  DatagramPort(uv_loop_t* loop, Address self, OnPacket on_packet, Kind kind = Kind::kUnicast);
  DatagramPort(DatagramPort&&) = delete;

  // libuv's error if the port could not be opened, and 0 otherwise.
  [[nodiscard]] int error() const { return error_; }
  // False if the packet was dropped here. It never waits, and is never fragmented.
  bool send(Address to, std::string_view packet);

 private:
  OnPacket on_packet_;
  Handle socket_;
  int error_ = 0;
};

}  // namespace pset
