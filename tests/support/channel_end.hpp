// A Channel that remembers what it has received.
#pragma once

#include <utility>
#include <vector>

#include "wire/channel.hpp"

namespace pset {

struct ChannelEnd : Channel::Listener {
  ChannelEnd(const Identity& self, std::optional<Address> peer, char nonce)
      : channel(self, peer, Nonce{nonce}) {}

  void on_established() override {}
  void on_frame(const Frame& frame) override { frames.emplace_back(frame.body); }

  Result<> receive(std::string_view bytes) { return channel.receive(bytes, *this); }
  Channel::CopyFate receive_copy(std::string_view packet, size_t unread = 0) {
    const std::optional<Datagram> copy = Datagram::read(packet);
    return copy ? channel.receive(*copy, unread, *this).value() : Channel::CopyFate::kRefused;
  }
  std::string take_output() {
    written += channel.output().size();
    return std::exchange(channel.output(), {});
  }
  Result<> hear(ChannelEnd& other) { return receive(other.take_output()); }

  Result<> shake_hands(ChannelEnd& acceptor) {
    return acceptor.hear(*this).and_then([&] { return hear(acceptor); }).and_then([&] {
      return acceptor.hear(*this);
    });
  }

  Channel channel;
  std::vector<std::string> frames;
  uint64_t written = 0;
};

}  // namespace pset
