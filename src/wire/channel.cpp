#include "wire/channel.hpp"

namespace pset {

Channel::Channel(const Identity& self, std::optional<Address> peer, const Nonce& nonce,
                 bool standby)
    : peer_(peer.value_or(Address())),
      standby_(standby),
      digester_(self.key),
      phase_(peer ? Handshake::dial(self, *peer, nonce, output_, standby)
                  : Handshake::accept(self, nonce)) {}

// Whole frames are read where they lie. Only what is left over is copied, and its memory is given
// back when the frame is complete.
Result<> Channel::receive(std::string_view bytes, Listener& listener) {
  std::string_view input = partial_.empty() ? bytes : partial_.append(bytes);
  Result<> consumed = consume(input, listener);
  if (consumed && (input.data() != partial_.data() || input.size() != partial_.size())) {
    std::string(input).swap(partial_);
  }
  return consumed;
}

Result<> Channel::consume(std::string_view& input, Listener& listener) {
  if (auto* handshake = std::get_if<Handshake>(&phase_)) {
    const auto outcome = handshake->receive(input, output_);
    if (!outcome) return tl::unexpected(outcome.error());
    peer_ = handshake->peer();
    standby_ = handshake->standby();
    const std::optional<LinkKeys>& keys = *outcome;
    if (!keys) return {};
    phase_ = Frames{FrameWriter(keys->sending), FrameReader(keys->receiving)};
    listener.on_established();
  }
  while (true) {
    const auto taken = std::get<Frames>(phase_).reader.take(input, digester_);
    if (!taken) return tl::unexpected(taken.error());
    const std::optional<Frame>& frame = *taken;
    if (!frame) return {};
    listener.on_frame(*frame);
  }
}

void Channel::send(std::string_view body, bool is_piece) {
  std::get<Frames>(phase_).writer.append_header(output_, body.size(), digester_(body), is_piece);
  output_ += body;
}

void Channel::send_header(size_t size, const Digest& digest) {
  std::get<Frames>(phase_).writer.append_header(output_, size, digest);
}

}  // namespace pset
