#include <rapidcheck.h>

#include "base/fixed.hpp"
#include "support/channel_end.hpp"
#include "support/results.hpp"

namespace pset {
namespace {

class Channels : public testing::Test {
 protected:
  [[nodiscard]] ChannelEnd new_dialer(char nonce = 1) const { return {a_, b_.address, nonce}; }
  [[nodiscard]] ChannelEnd new_acceptor(char nonce = 2) const { return {b_, std::nullopt, nonce}; }

  std::string frame(std::string_view body) {
    dialer_.channel.send(body);
    return dialer_.take_output();
  }

  const Identity a_{Address(1), derive_key("the job's secret")};
  const Identity b_{Address(2), a_.key};
  ChannelEnd dialer_ = new_dialer();
  ChannelEnd acceptor_ = new_acceptor();
};

TEST_F(Channels, CarryFramesBothWaysHoweverTheBytesAreSplit) {
  EXPECT_TRUE(rc::check([&](const std::vector<std::string>& bodies, uint8_t draw) {
    const auto pass = [step = size_t{1} + draw % 40](ChannelEnd& from, ChannelEnd& to) {
      const std::string bytes = from.take_output();
      for (size_t at = 0; at < bytes.size(); at += step) must(to.receive(bytes.substr(at, step)));
    };
    ChannelEnd dialer = new_dialer();
    ChannelEnd acceptor = new_acceptor();
    for (int nudges = draw % 3; nudges > 0; --nudges) Handshake::nudge(dialer.channel.output());
    pass(dialer, acceptor);
    pass(acceptor, dialer);
    for (const std::string& body : bodies) dialer.channel.send(body);
    pass(dialer, acceptor);
    for (const std::string& body : acceptor.frames) acceptor.channel.send(body);
    pass(acceptor, dialer);
    RC_ASSERT(dialer.frames == bodies);
    RC_ASSERT(acceptor.channel.peer() == a_.address);
  }));
}

TEST_F(Channels, BothEndsNameAWrongKeyJobAddressOrVersion) {
  const auto expect_refusal = [&](ChannelEnd dialer, const char* cause) {
    ChannelEnd acceptor = new_acceptor();
    EXPECT_ERROR(acceptor.hear(dialer), cause);
    EXPECT_ERROR(dialer.hear(acceptor), cause);
  };
  expect_refusal({{a_.address, derive_key("another secret")}, b_.address, 1}, "different key");
  expect_refusal({{a_.address, a_.key, {.name = 1}}, b_.address, 1}, "job of another name");
  expect_refusal({{a_.address, a_.key, {.hosts = 1}}, b_.address, 1}, "another host list");
  expect_refusal({a_, Address(3), 1}, "not the daemon's --listen");
  dialer_.channel.output()[4] = 1;
  expect_refusal(dialer_, "another version");
}

TEST_F(Channels, GarbageIsRefusedAtItsFirstByte) {
  EXPECT_ERROR(acceptor_.receive("G"), "does not speak");
  EXPECT_EQ(acceptor_.take_output(), "");
}

TEST_F(Channels, ARecordedHandshakeProvesNothing) {
  const std::string hello = dialer_.take_output();
  must(acceptor_.receive(hello));
  const std::string welcome = acceptor_.take_output();
  must(dialer_.receive(welcome));
  EXPECT_ERROR(new_acceptor(3).receive(hello + dialer_.take_output()), "different key");
  EXPECT_ERROR(new_dialer(3).receive(welcome), "different key");
}

TEST_F(Channels, NoChangedByteIsAccepted) {
  const std::string hello = dialer_.take_output();
  must(acceptor_.receive(hello));
  must(dialer_.hear(acceptor_));
  const std::string whole = hello + frame("a message");
  for (size_t at = 0; at <= whole.size(); ++at) {
    std::string bytes = whole;
    if (at < whole.size()) bytes[at] ^= 1;
    ChannelEnd acceptor = new_acceptor();
    std::ignore = acceptor.receive(bytes);
    EXPECT_EQ(acceptor.frames.size(), at < whole.size() ? 0 : 1) << "byte " << at;
  }
}

TEST_F(Channels, ADigestCoversEveryByteOfAShortOrLongBody) {
  const Digester digester(a_.key);
  for (const size_t size : {1, 511, 512, 513, 2000}) {
    const std::string body(size, '\0');
    EXPECT_NE(digester(body), digester(body + '\0')) << size;
    EXPECT_NE(digester(body), Digester(derive_key("another secret"))(body)) << size;
    for (size_t at = 0; at < size; ++at) {
      std::string changed = body;
      changed[at] = 1;
      ASSERT_NE(digester(changed), digester(body)) << "byte " << at << " of " << size;
    }
  }
}

TEST_F(Channels, FramesCannotBeRepeatedSkippedOrReflected) {
  must(dialer_.shake_hands(acceptor_));
  const std::string first = frame("first");
  const std::string second = frame("second");
  EXPECT_ERROR(ChannelEnd(acceptor_).receive(first + first), "wrong tag");
  EXPECT_ERROR(ChannelEnd(acceptor_).receive(second), "wrong tag");
  EXPECT_ERROR(dialer_.receive(first), "wrong tag");
}

TEST_F(Channels, AKnownDigestServesOnlyItsOwnBodyAndKeyAndIsNotSent) {
  must(dialer_.shake_hands(acceptor_));
  const Digest digest = Digester(a_.key)("body");
  EXPECT_NE(digest, Digester(derive_key("another secret"))("body"));
  dialer_.channel.send_header(4, digest);
  const std::string header = dialer_.take_output();
  EXPECT_EQ(header.find(std::string(digest.begin(), digest.end())), std::string::npos);
  EXPECT_ERROR(ChannelEnd(acceptor_).receive(header + "bodY"), "wrong tag");
  must(acceptor_.receive(header + "body"));
  EXPECT_EQ(acceptor_.frames.at(0), "body");
}

TEST_F(Channels, AnOverlongFrameIsRefusedByItsHeader) {
  must(dialer_.shake_hands(acceptor_));
  std::string header(kFrameHeaderBytes, '\0');
  store_fixed(header.data(), uint32_t{kMaxFrameBytes + 1});
  EXPECT_ERROR(acceptor_.receive(header), "over the limit");
}

}  // namespace
}  // namespace pset
