#include "keep/link.hpp"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <future>

#include "keep/transfer.hpp"
#include "support/results.hpp"
#include "support/scratch.hpp"

namespace pset::keep {
namespace {

using testing::HasSubstr;
using testing::Not;

// Passes bytes both ways until either end hangs up, and returns all that it has seen.
std::string relay(const Descriptor& one, const Descriptor& other) {
  std::string seen;
  std::array ends{pollfd{one.get(), POLLIN}, pollfd{other.get(), POLLIN}};
  std::array<char, 4096> bytes{};
  while (poll(ends.data(), ends.size(), -1) > 0) {
    const size_t from = ends[0].revents != 0 ? 0 : 1;
    const ssize_t count = read(ends[from].fd, bytes.data(), bytes.size());
    if (count <= 0) break;
    seen.append(bytes.data(), count);
    send(ends[1 - from].fd, bytes.data(), count, MSG_NOSIGNAL);
  }
  return seen;
}

TEST(KeepLink, ShowsNoFilesNameOrTextOnTheWire) {
  const Scratch scratch;
  create_directory(scratch.path() / "from");
  scratch.write("from/secret-name", "the secret text");
  const Listener listener = must(listen_on(0x7f000001));
  const Identity identity{listener.address, derive_key("key")};
  const auto sender = std::async(std::launch::async, [&] {
    Link link = must(Link::dial(identity, identity.address, -1));
    must(send_folder(link, scratch.path() / "from", std::nullopt));
  });
  pollfd called{listener.socket.get(), POLLIN};
  poll(&called, 1, -1);
  std::array<int, 2> pair{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data()), 0);
  auto wire = std::async(std::launch::async,
                         [&] { return relay(accept_from(listener.socket), Descriptor(pair[0])); });
  Link link = Link::accept(identity, Descriptor(pair[1]), -1);
  while (!must(link.greet())) continue;
  Streams streams(1);
  must(receive_folder(link, scratch.path() / "to", {{}, streams}));

  EXPECT_EQ(scratch.read("to/secret-name"), "the secret text");
  const std::string seen = wire.get();
  EXPECT_THAT(seen, HasSubstr(std::string(Handshake::kMagic)));
  EXPECT_THAT(seen, Not(HasSubstr("secret")));
}

class Ciphers : public testing::TestWithParam<Cipher::Kind> {
 protected:
  struct Frame {
    std::string body;
    std::array<char, Cipher::kTagBytes> tag{};
  };

  Frame encrypt(std::string text) {
    Frame frame{std::move(text)};
    EXPECT_TRUE(sender_.encrypt(frame.body, frame.body.data(), frame.tag.data()));
    return frame;
  }

  std::optional<std::string> decrypt(Frame frame) {
    if (!receiver_.decrypt(frame.body, frame.body.data(), frame.tag.data())) return std::nullopt;
    return frame.body;
  }

  Cipher sender_ = must(Cipher::make(derive_key("key"), GetParam()));
  Cipher receiver_ = must(Cipher::make(derive_key("key"), GetParam()));
};

INSTANTIATE_TEST_SUITE_P(Keep, Ciphers,
                         testing::Values(Cipher::Kind::kAesGcm, Cipher::Kind::kChaChaPoly));

TEST_P(Ciphers, GiveEachFrameBackAndNeverEncryptTwoAlike) {
  const std::array frames{encrypt("the same text"), encrypt(""), encrypt("the same text")};
  EXPECT_NE(frames[0].body, frames[2].body);
  EXPECT_EQ(decrypt(frames[0]), "the same text");
  EXPECT_EQ(decrypt(frames[1]), "");
  EXPECT_EQ(decrypt(frames[2]), "the same text");
}

TEST_P(Ciphers, RefuseAFrameThatIsChangedOrRepeated) {
  Frame changed = encrypt("text");
  changed.body[0] ^= 1;
  EXPECT_EQ(decrypt(changed), std::nullopt);
  const Frame sound = encrypt("text");
  EXPECT_EQ(decrypt(sound), "text");
  EXPECT_EQ(decrypt(sound), std::nullopt);
}

}  // namespace
}  // namespace pset::keep
