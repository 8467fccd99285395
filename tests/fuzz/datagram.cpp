// No mix of TCP's bytes, true copies, altered ones and garbage changes the frames that a link
// gives.
#include "fuzz/dice.hpp"
#include "support/channel_end.hpp"

using namespace pset;

PSET_FUZZER(bytes) {
  static const Key key = derive_key("secret");
  Dice dice(bytes);
  ChannelEnd sender({Address(1), key}, Address(2), 1);
  ChannelEnd receiver({Address(2), key}, std::nullopt, 2);
  PSET_ASSERT(sender.shake_hands(receiver).has_value());
  const uint64_t start = sender.written;
  std::vector<std::string> bodies;
  for (const char letter : {'a', 'b', 'c'}) {
    sender.channel.send(bodies.emplace_back(dice.roll(64), letter));
  }
  const std::string stream = sender.take_output();

  Dice segments(stream);
  while (!dice.spent()) {
    PSET_ASSERT(receiver.receive(segments.take(dice.roll(32))).has_value());
    const size_t at = dice.roll(stream.size());
    const std::string honest =
        sender.channel.seal({start + at, stream.substr(at, dice.roll() + 1)});
    std::string packet = honest;
    const size_t spoilt_at = dice.roll(packet.size());
    const size_t spoilt = dice.roll();
    packet.replace(spoilt_at, spoilt, dice.take(dice.roll()));
    const bool refused = receiver.receive_copy(packet) == Channel::CopyFate::kRefused;
    PSET_ASSERT(!refused || packet != honest);
  }
  PSET_ASSERT(receiver.receive(segments.take(stream.size())).has_value());
  PSET_ASSERT(receiver.frames == bodies);
}
