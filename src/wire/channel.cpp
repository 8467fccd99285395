#include "wire/channel.hpp"

#include <algorithm>
#include <utility>

namespace pset {

Channel::Channel(const Identity& self, std::optional<Address> peer, const Nonce& nonce,
                 bool standby)
    : self_(self.address),
      peer_(peer.value_or(Address())),
      standby_(standby),
      digester_(self.key),
      phase_(peer ? Handshake::dial(self, *peer, nonce, output_, standby)
                  : Handshake::accept(self, nonce)) {}

Result<> Channel::receive(std::string_view bytes, Listener& listener) {
  return take_new({std::exchange(streamed_, streamed_ + bytes.size()), bytes}, listener);
}

Result<Channel::CopyFate> Channel::receive(const Datagram& copy, size_t unread,
                                           Listener& listener) {
  const auto* frames = std::get_if<Frames>(&phase_);
  const auto slice = frames != nullptr ? copy.open(frames->keys.receiving) : std::nullopt;
  if (!slice) return CopyFate::kRefused;
  if (slice->offset > taken_ ||
      slice->offset + slice->bytes.size() <= std::max(taken_, streamed_ + unread)) {
    return CopyFate::kNeedless;
  }
  return take_new(*slice, listener).map([] { return CopyFate::kUsed; });
}

// Whole frames are read where they lie. Only what is left over is copied, and its memory is given
// back when the frame is complete.
Result<> Channel::take_new(LinkSlice slice, Listener& listener) {
  if (slice.offset + slice.bytes.size() <= taken_) return {};
  const std::string_view bytes = slice.bytes.substr(taken_ - slice.offset);
  taken_ += bytes.size();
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
    phase_ = Frames{FrameWriter(keys->sending), FrameReader(keys->receiving), *keys};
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

std::string Channel::seal(LinkSlice slice) const {
  return Datagram::seal(std::get<Frames>(phase_).keys.sending, self_, slice);
}

void Channel::send(std::string_view body, FrameKind kind) {
  std::get<Frames>(phase_).writer.append_header(output_, body.size(), digester_(body), kind);
  output_ += body;
}

void Channel::send_header(size_t size, const Digest& digest) {
  std::get<Frames>(phase_).writer.append_header(output_, size, digest);
}

}  // namespace pset
