#include <rapidcheck.h>

#include "support/channel_end.hpp"
#include "support/results.hpp"

namespace pset {
namespace {

using enum Channel::CopyFate;
using testing::ElementsAre;

class Datagrams : public testing::Test {
 protected:
  Datagrams() { must(dialer_.shake_hands(acceptor_)); }

  // Returns the copy of a new frame, which TCP holds back.
  std::string lose(std::string_view body) {
    const uint64_t offset = dialer_.written;
    dialer_.channel.send(body);
    const std::string bytes = dialer_.take_output();
    held_ += bytes;
    return dialer_.channel.seal({offset, bytes});
  }

  const Identity a_{Address(1), derive_key("the job's secret")};
  const Identity b_{Address(2), a_.key};
  ChannelEnd dialer_{a_, b_.address, 1};
  ChannelEnd acceptor_{b_, std::nullopt, 2};
  std::string held_;
};

TEST_F(Datagrams, ACopyCountsOnceAndCannotOvertake) {
  const std::string first = lose("first");
  const std::string second = lose("second");
  EXPECT_EQ(acceptor_.receive_copy(second), kNeedless);
  EXPECT_EQ(acceptor_.receive_copy(first), kUsed);
  EXPECT_EQ(acceptor_.receive_copy(first), kNeedless);
  EXPECT_THAT(acceptor_.frames, ElementsAre("first"));
  must(acceptor_.receive(held_));
  EXPECT_EQ(acceptor_.receive_copy(second), kNeedless);
  EXPECT_THAT(acceptor_.frames, ElementsAre("first", "second"));
}

TEST_F(Datagrams, ACopyOfWhatWaitsInTheKernelIsNeedless) {
  const std::string copy = lose("first");
  EXPECT_EQ(acceptor_.receive_copy(copy, held_.size()), kNeedless);
  EXPECT_EQ(acceptor_.receive_copy(copy, held_.size() - 1), kUsed);
}

TEST_F(Datagrams, AnyMixOfCopiesAndSegmentsGivesEachFrameOnceInOrder) {
  const uint64_t start = dialer_.written;
  const std::vector<std::string> bodies{"one", std::string(150, 'x'), "", "four"};
  for (const std::string& body : bodies) lose(body);
  const std::string_view stream = held_;
  EXPECT_TRUE(rc::check([&](const std::vector<std::array<uint8_t, 3>>& steps) {
    ChannelEnd end = acceptor_;
    std::string_view rest = stream;
    for (const auto [from, copied, streamed] : steps) {
      const size_t at = from % stream.size();
      const LinkSlice part{start + at, stream.substr(at, copied + 1)};
      RC_ASSERT(end.receive_copy(dialer_.channel.seal(part)) != kRefused);
      const std::string_view segment = rest.substr(0, streamed % 16);
      must(end.receive(segment));
      rest.remove_prefix(segment.size());
    }
    must(end.receive(rest));
    RC_ASSERT(end.frames == bodies);
  }));
}

TEST_F(Datagrams, NoChangedOrShortenedOneIsAccepted) {
  const std::string copy = lose("a message");
  for (size_t at = 0; at < copy.size(); ++at) {
    std::string changed = copy;
    changed[at] ^= 1;
    EXPECT_EQ(acceptor_.receive_copy(changed), kRefused) << "byte " << at;
    EXPECT_EQ(acceptor_.receive_copy(copy.substr(0, at)), kRefused) << "byte " << at;
  }
  EXPECT_EQ(acceptor_.receive_copy(copy + '\0'), kRefused);
  EXPECT_EQ(acceptor_.receive_copy(copy), kUsed);
}

TEST_F(Datagrams, OneCannotBeReflectedOrMovedToALaterLink) {
  const std::string copy = lose("a message");
  EXPECT_EQ(dialer_.receive_copy(copy), kRefused);
  ChannelEnd later(b_, std::nullopt, 3);
  EXPECT_EQ(later.receive_copy(copy), kRefused);
  must(ChannelEnd(a_, b_.address, 1).shake_hands(later));
  EXPECT_EQ(later.receive_copy(copy), kRefused);
}

TEST_F(Datagrams, AFramesTagCoversItsKind) {
  lose("a message");
  for (const int kind : {1, 2, 3}) {
    held_[3] = static_cast<char>(kind << 6);
    EXPECT_ERROR(ChannelEnd(acceptor_).receive(held_), "wrong tag");
  }
}

}  // namespace
}  // namespace pset
