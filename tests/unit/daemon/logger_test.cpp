#include "daemon/logger.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/socket.h>

namespace pset {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;

// The parameter tells a socket, as systemd gives a service, from a pipe.
class Logging : public testing::TestWithParam<bool> {
 protected:
  Logging() {
    std::array<int, 2> ends{};
    EXPECT_EQ(GetParam() ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) : pipe(ends.data()), 0);
    reader_ = Descriptor(ends[0]);
    writer_ = Descriptor(ends[1]);
  }

  [[nodiscard]] std::string next_line() const {
    std::string line;
    for (char each = 0; each != '\n' && read(reader_.get(), &each, 1) == 1;) line += each;
    return line;
  }

  Descriptor reader_;
  Descriptor writer_;
};

TEST_P(Logging, UnreadLinesAreDroppedAndCounted) {
  Logger logger(writer_.get());
  for (int line = 0; line < 10'000; ++line) logger.say(std::string(500, 'x'));
  EXPECT_EQ(fcntl(writer_.get(), F_GETFL) & O_NONBLOCK, 0);
  int written = 0;
  int dropped = 0;
  while (written + dropped < 10'000) {
    const std::string line = next_line();
    const size_t count = line.find("dropped ");
    count == std::string::npos ? ++written : dropped += std::stoi(line.substr(count + 8));
  }
  EXPECT_EQ(written + dropped, 10'000);
  EXPECT_GT(dropped, 5'000);
}

TEST_P(Logging, TextCannotForgeALineOrSteerATerminal) {
  Logger(writer_.get()).say("a\nb\x1b[2J");
  EXPECT_THAT(next_line(), EndsWith("Z a\\x0ab\\x1b[2J\n"));
}

TEST_P(Logging, ACauseIsGivenOnceInTenSeconds) {
  Logger logger(writer_.get());
  for (const auto second : {0s, 1s, 9s, 10s}) {
    logger.complain(Time(second), std::to_string(second.count()), "wrong key");
  }
  logger.complain(Time(10s), "11", "garbage");
  for (const char* text : {"Z 0: wrong key\n", "Z 10: wrong key\n", "Z 11: garbage\n"}) {
    EXPECT_THAT(next_line(), EndsWith(text));
  }
}

INSTANTIATE_TEST_SUITE_P(PipeAndSocket, Logging, testing::Bool());

}  // namespace
}  // namespace pset
