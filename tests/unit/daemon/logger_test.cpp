#include "daemon/logger.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace pset {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::HasSubstr;

// The parameter tells a socket, as systemd gives a service, from a pipe.
class Logging : public testing::TestWithParam<bool> {
 protected:
  Logging() {
    std::array<int, 2> ends{};
    EXPECT_EQ(GetParam() ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) : pipe(ends.data()), 0);
    reader_ = Descriptor(ends[0]);
    writer_ = Descriptor(ends[1]);
  }

  [[nodiscard]] std::string drain() const {
    int waiting = 0;
    ioctl(reader_.get(), FIONREAD, &waiting);
    std::string text(waiting, '\0');
    if (waiting > 0) text.resize(read(reader_.get(), text.data(), text.size()));
    return text;
  }

  Descriptor reader_;
  Descriptor writer_;
};

TEST_P(Logging, UnreadLinesAreDroppedAndCounted) {
  Logger logger(writer_.get());
  for (int line = 0; line < 10'000; ++line) logger.say(std::string(500, 'x'));
  EXPECT_EQ(fcntl(writer_.get(), F_GETFL) & O_NONBLOCK, 0);
  const auto written = std::ranges::count(drain(), '\n');
  logger.say("back");
  EXPECT_THAT(drain(), HasSubstr(fmt::format("dropped {} lines", 10'000 - written)));
}

TEST_P(Logging, TextCannotForgeALineOrSteerATerminal) {
  Logger(writer_.get()).say("a\nb\x1b[2J");
  EXPECT_THAT(drain(), EndsWith("Z a\\x0ab\\x1b[2J\n"));
}

TEST_P(Logging, ACauseIsGivenOnceInTenSeconds) {
  Logger logger(writer_.get());
  for (const auto second : {0s, 1s, 9s, 10s}) {
    logger.complain(Time(second), std::to_string(second.count()), "wrong key");
  }
  logger.complain(Time(10s), "11", "garbage");
  EXPECT_THAT(drain(), testing::MatchesRegex(
                           "[^ ]* 0: wrong key\n[^ ]* 10: wrong key\n[^ ]* 11: garbage\n"));
}

INSTANTIATE_TEST_SUITE_P(PipeAndSocket, Logging, testing::Bool());

}  // namespace
}  // namespace pset
