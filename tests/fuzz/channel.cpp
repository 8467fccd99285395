// Any bytes, at any stage of a handshake or after it, never pass for a frame.
#include "fuzz/dice.hpp"
#include "support/channel_end.hpp"

using namespace pset;

PSET_FUZZER(bytes) {
  static const Key key = derive_key("secret");
  Dice dice(bytes);
  ChannelEnd dialer({Address(1), key}, Address(2), 1);
  ChannelEnd acceptor({Address(2), key}, std::nullopt, 2);
  ChannelEnd* speaker = &dialer;
  ChannelEnd* hearer = &acceptor;
  for (unsigned steps = dice.roll(5); steps > 0; --steps) {
    PSET_ASSERT(hearer->hear(*speaker).has_value());
    std::swap(speaker, hearer);
  }
  if (speaker->channel.established()) speaker->channel.send("genuine");

  const std::string honest = speaker->take_output();
  Result<> heard = hearer->receive(honest.substr(0, dice.roll()));
  while (heard && !dice.spent()) heard = hearer->receive(dice.take(dice.roll()));
  PSET_ASSERT(hearer->frames.empty() || hearer->frames == std::vector<std::string>{"genuine"});
}
