#include "local/mailbox.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "local/messages.hpp"
#include "support/results.hpp"

namespace pset {
namespace {

struct Pair {
  Descriptor file = must(Mailbox::create());
  Mailbox daemon = must(Mailbox::open(file.get(), Mailbox::Side::kDaemon));
  Mailbox process = must(Mailbox::open(file.get(), Mailbox::Side::kProcess));
  Mapping raw = must(Mapping::map(file.get(), sizeof(MailboxLayout), Mapping::Access::kWrite));

  MailboxLayout& layout() const { return raw.as<MailboxLayout>(); }
  Result<bool> drain() {
    return daemon.receive<News>([](const News&) {});
  }
};

RC_GTEST_PROP(Mailbox, MessagesOfAnySizeComeWholeThoughEachEndRunsOnlyWhenWoken,
              (const std::vector<uint16_t>& sizes)) {
  Pair pair;
  std::vector<std::string> posted;
  std::vector<std::string> received;
  bool daemon_woken = false;
  const auto run_daemon = [&] {
    while (std::exchange(daemon_woken, false)) {
      const auto take = [&](News news) { received.push_back(std::move(news.batch)); };
      if (must(pair.daemon.receive<News>(take))) daemon_woken = must(pair.process.send());
    }
  };
  for (const uint16_t size : sizes) {
    pair.process.post(News{Index(1), posted.emplace_back(size, static_cast<char>(size))});
    daemon_woken |= must(pair.process.send());
    if (size % 2 == 0) run_daemon();
  }
  run_daemon();
  RC_ASSERT(received == posted);
}

TEST(Mailbox, OneRingCoversAllThatIsSentUntilTheDaemonLooks) {
  Pair pair;
  EXPECT_TRUE(pair.process.ring());
  EXPECT_FALSE(pair.process.ring());
  pair.daemon.answer_ring();
  EXPECT_TRUE(pair.process.ring());
}

TEST(Mailbox, APulseIsTakenOnce) {
  Pair pair;
  EXPECT_FALSE(pair.daemon.take_pulse());
  pair.process.beat();
  EXPECT_TRUE(pair.daemon.take_pulse());
  EXPECT_FALSE(pair.daemon.take_pulse());
}

TEST(Mailbox, WildPositionsAreErrors) {
  Pair pair;
  pair.layout().streams[1].written = uint64_t{1} << 40;
  EXPECT_ERROR(pair.drain(), "damaged");
  pair.layout().streams[0].taken = 1;
  pair.daemon.post(News{});
  EXPECT_ERROR(pair.daemon.send(), "damaged");
}

TEST(Mailbox, AnOversizedOrMalformedMessageIsAnError) {
  using namespace std::string_view_literals;
  for (const auto& [bytes, complaint] : {std::pair{"\xff\xff\xff\xff"sv, "over the limit"},
                                         std::pair{"\x01\0\0\0\xff"sv, "malformed"}}) {
    Pair pair;
    pair.layout().bytes[1].write(0, bytes);
    pair.layout().streams[1].written = bytes.size();
    EXPECT_ERROR(pair.drain(), complaint);
  }
}

TEST(Mailbox, ItsMemoryCannotBeShrunkUnderThePeer) {
  const Pair pair;
  EXPECT_NE(::ftruncate(pair.file.get(), 0), 0);
}

}  // namespace
}  // namespace pset
