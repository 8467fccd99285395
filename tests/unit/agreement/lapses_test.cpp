#include <gmock/gmock.h>

#include "agreement/wave.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;

std::map<NodeId, Duration> lengths_in(const Bulletin& bulletin) {
  std::map<NodeId, Duration> lengths;
  for (const Lapse& lapse : bulletin.lapses) lengths[lapse.node] = lapse.length;
  return lengths;
}

TEST(Lapses, OfACutTakeABitForEachSeat) {
  Bulletin sent;
  for (uint32_t seat = 0; seat < 12000; seat += 3) sent.lapses.push_back({NodeId(seat), 700ms});
  EXPECT_LT(encode(sent).size(), 12000 / 8 + 200);
  EXPECT_EQ(lengths_in(decode<Bulletin>(encode(sent)).value()), lengths_in(sent));
}

TEST(Lapses, OfManyLengthsAllArriveAndNoneIsLonger) {
  Bulletin sent;
  for (uint32_t seat = 0; seat < 12000; ++seat)
    sent.lapses.push_back({NodeId(seat), 100ms * (1 + seat % 50)});
  EXPECT_LT(encode(sent).size(), 12500);
  const auto lengths = lengths_in(decode<Bulletin>(encode(sent)).value());
  for (const Lapse& lapse : sent.lapses) {
    EXPECT_EQ(lengths.at(lapse.node), lapse.length > 4300ms ? lapse.length : 100ms);
  }
}

}  // namespace
}  // namespace pset
