#include "wire/transport.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>

#include <cstdlib>

#include "base/descriptor.hpp"
#include "support/loop.hpp"
#include "support/results.hpp"
#include "support/silent_port.hpp"
#include "wire/prober.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// A busy machine must not trip a limit that a test is not about.
TransportLimits patient() {
  return {.times = {.connect = 1h, .handshake = 1h, .unacknowledged = 1h, .idle = 1h}};
}

struct Station : Transport::Receiver {
  void on_message(Time /*now*/, Address /*from*/, std::string_view body) override {
    got.emplace_back(body);
  }
  void on_link_lost(Time /*now*/, Address peer) override { lost.push_back(peer); }
  void on_bad_input(Address /*from*/, const Error& error) override { complaint = error.message; }
  void send(const Station& to, std::string_view body) const {
    transport->send(current_time(), to.address, body);
  }

  Address address;
  TransportCounters counters;
  std::unique_ptr<Transport> transport;
  std::vector<std::string> got;
  std::vector<Address> lost;
  std::string complaint;
};

// A connection that says only what it is given, and notes when it is closed.
class Stranger : Stream {
 public:
  Stranger(uv_loop_t* loop, Address to, std::string words, std::optional<Address> from = {})
      : words_(std::move(words)) {
    EXPECT_EQ(connect(loop, from.value_or(to), to), 0);
  }
  bool connected = false;
  bool hung_up = false;

 private:
  void on_connected() override { connected = words_.empty() || write(words_) == 0; }
  void on_bytes(std::string_view /*bytes*/) override {}
  void on_error(int /*error*/) override { hung_up = true; }

  std::string words_;
};

class Transports : public testing::Test {
 protected:
  Transports() {
    a_.address = test_address(1);
    b_.address = test_address(2);
    start(a_);
    start(b_);
  }

  void start(Station& station, const TransportLimits& limits = patient(),
             const char* secret = "secret", uv_loop_t* loop = nullptr) {
    station.transport.reset();
    station.transport = must(Transport::open(loop != nullptr ? loop : loop_.get(),
                                             {station.address, derive_key(secret)}, station,
                                             station.counters, limits));
  }

  void run_until(const std::function<bool()>& done) {
    loop_.run_until([&] {
      for (const Station* station : {&a_, &b_}) {
        if (station->transport) station->transport->flush(current_time());
      }
      return done();
    });
  }

  void deliver(const Station& from, Station& to, const std::string& body) {
    from.send(to, body);
    run_until([&] { return !to.got.empty() && to.got.back() == body; });
  }

  TestLoop loop_;
  TestLoop frozen_;  // never runs, like a stopped process
  Station a_;
  Station b_;
};

// In a network namespace of the test's own.
class CabledTransports : public Transports {
 protected:
  void SetUp() override {
    if (!home_ || ::unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "it needs root";
    moved_ = true;
    if (!ip("link set lo up") || !ip("address add 192.0.2.1/24 dev lo") ||
        !ip("link add cable up type veth peer name port")) {
      GTEST_SKIP() << "it needs ip and veth";
    }
    a_.address = make_address(0xc0000201, 17000);
    b_.address = make_address(0xc0000202, 17000);
    start(a_);
    start(b_);
  }
  void TearDown() override { ASSERT_TRUE(!moved_ || ::setns(home_.get(), CLONE_NEWNET) == 0); }

  static bool ip(const std::string& command) { return std::system(("ip " + command).c_str()) == 0; }

 private:
  Descriptor home_{::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
  bool moved_ = false;
};

TEST_F(CabledTransports, NothingIsWrittenOnceTheCarrierHasGoneThoughTheLoopHasNotPolled) {
  deliver(a_, b_, "before");
  ASSERT_TRUE(ip("route add 192.0.2.2 dev cable table local") && ip("link set cable mtu 1400"));
  a_.send(b_, "meanwhile");
  a_.transport->flush(current_time());
  EXPECT_FALSE(a_.transport->drained());
  ASSERT_TRUE(ip("link delete cable"));
  run_until([&] { return b_.got.size() == 2; });
  EXPECT_THAT(b_.got, ElementsAre("before", "meanwhile"));
}

TEST_F(Transports, OneLinkCarriesBothDirectionsInOrder) {
  a_.send(b_, "1");
  a_.send(b_, "2");
  deliver(a_, b_, "3");
  deliver(b_, a_, "back");
  EXPECT_THAT(b_.got, ElementsAre("1", "2", "3"));
  EXPECT_EQ(a_.counters.messages_sent, 3);
  EXPECT_EQ(b_.counters.peak_peers, 1);
  EXPECT_TRUE(a_.transport->drained());
}

TEST_F(Transports, AStandbyLosesAndReordersNothing) {
  TransportLimits eager = patient();
  eager.times.standby_dial = eager.times.standby_nudge = 0s;
  start(a_, eager);
  start(b_, eager);
  deliver(a_, b_, "open");
  a_.transport->keep_standby(b_.address);
  b_.transport->keep_standby(a_.address);
  for (int count = 0; count < 20; ++count) {
    b_.send(a_, std::to_string(count));
    deliver(a_, b_, std::to_string(count));
  }
  run_until([&] { return a_.got.size() == 20; });
  b_.got.erase(b_.got.begin());
  EXPECT_EQ(a_.got, b_.got);
  EXPECT_EQ(a_.counters.links_lost + b_.counters.links_lost + b_.counters.links_refused, 0);
  EXPECT_EQ(a_.counters.peak_peers, 1);
}

TEST_F(Transports, TheLargestMessageGetsThrough) {
  deliver(a_, b_, std::string(kMaxFrameBytes, 'x'));
  deliver(a_, b_, "and the next");
  EXPECT_THAT(a_.lost, IsEmpty());
}

TEST_F(Transports, ShortMessagesPassFreightAndNoSecondCopyIsQueued) {
  TransportLimits roomy = patient();
  roomy.backlog_bytes = kMaxFreightBytes;
  start(a_, roomy);
  deliver(a_, b_, "open");
  const std::string long_one(kMaxFrameBytes + 1, 'x');
  for (int copy = 0; copy < 2; ++copy) {
    a_.transport->send_freight(current_time(), b_.address, 1, long_one);
    a_.transport->flush(current_time());
  }
  a_.transport->send_freight(current_time(), b_.address, 2, "next");
  a_.send(b_, "beat");
  run_until([&] { return b_.got.back() == "next"; });
  ASSERT_EQ(b_.got.size(), 4);
  EXPECT_EQ(b_.got[1], "beat");
  EXPECT_TRUE(b_.got[2] == long_one);
}

// The first finds no link, and the last ones find the socket full.
TEST_F(Transports, MessagesFromAFileKeepTheirPlaceAmongOthers) {
  std::string bytes;
  while (bytes.size() < 1'000'000) bytes += std::to_string(bytes.size());
  const Descriptor file(::memfd_create("test", 0));
  ASSERT_EQ(::write(file.get(), bytes.data(), bytes.size()), bytes.size());
  TransportLimits roomy = patient();
  roomy.backlog_bytes = kMaxFrameBytes;
  start(a_, roomy);
  std::vector<std::string> sent;
  for (const int burst : {1, 30}) {
    for (int offset = 0; offset < burst; ++offset) {
      const FileRange rest{file.get(), offset, 999'000};
      const std::string body = sent.emplace_back("head" + bytes.substr(offset, rest.size));
      a_.transport->send(current_time(), b_.address,
                         FileMessage{"head", rest, a_.transport->digester()(body)});
      a_.send(b_, sent.emplace_back("between"));
    }
    run_until([&] { return b_.got.size() == sent.size(); });
  }
  EXPECT_TRUE(b_.got == sent);
  EXPECT_THAT(a_.lost, IsEmpty());
}

TEST_F(Transports, ASimultaneousOpenLosesNothing) {
  for (size_t count = 1; count <= 20; ++count) {
    a_.send(b_, "to b");
    b_.send(a_, "to a");
    run_until([&] { return a_.got.size() == count && b_.got.size() == count; });
  }
  EXPECT_EQ(a_.counters.links_lost + b_.counters.links_lost, 0);
  EXPECT_EQ(a_.counters.peers, 1);
}

TEST_F(Transports, ADeadPeerIsReportedAndReachedAgainAfterItsRestart) {
  deliver(a_, b_, "before");
  b_.transport.reset();
  run_until([&] { return a_.lost.size() == 1; });
  a_.send(b_, "refused");
  run_until([&] { return a_.lost.size() == 2; });
  start(b_);
  deliver(a_, b_, "after");
  EXPECT_THAT(b_.got, ElementsAre("before", "after"));
  EXPECT_THAT(a_.lost, ElementsAre(b_.address, b_.address));
}

TEST_F(Transports, AnIdleLinkClosesWithoutALossAndOpensAgain) {
  TransportLimits limits = patient();
  limits.times.idle = 5ms;
  start(a_, limits);
  for (const char* body : {"first", "second"}) {
    deliver(b_, a_, body);
    run_until([&] { return a_.counters.peers + b_.counters.peers == 0; });
  }
  EXPECT_EQ(a_.counters.links_lost + b_.counters.links_lost, 0);
}

TEST_F(Transports, AHandshakeWithAFrozenPeerIsGivenUp) {
  TransportLimits limits = patient();
  limits.times.handshake = 50ms;
  start(a_, limits);
  start(b_, patient(), "secret", frozen_.get());
  a_.send(b_, "hello?");
  run_until([&] { return !a_.lost.empty(); });
  EXPECT_TRUE(a_.transport->drained());
}

TEST_F(Transports, AQueueIsBounded) {
  const std::string body(1 << 20, 'x');
  for (int count = 0; count < 20; ++count) a_.send(b_, body);
  EXPECT_EQ(a_.counters.messages_sent, 5);
  run_until([&] { return b_.got.size() == 5; });
  EXPECT_THAT(a_.lost, ElementsAre(b_.address));
}

TEST_F(Transports, AWrongKeyIsNamedAtBothEnds) {
  start(b_, patient(), "another secret");
  a_.send(b_, "hello");
  run_until([&] { return !a_.lost.empty(); });
  EXPECT_THAT(a_.complaint, HasSubstr("different key"));
  EXPECT_THAT(b_.complaint, HasSubstr("different key"));
  EXPECT_THAT(b_.got, IsEmpty());
}

TEST_F(Transports, GarbageStopsNothing) {
  deliver(a_, b_, "before");
  const Stranger browser(loop_.get(), b_.address, "GET / HTTP/1.1\r\n\r\n");
  run_until([&] { return browser.hung_up; });
  EXPECT_THAT(b_.complaint, HasSubstr("does not speak"));
  deliver(a_, b_, "after");
  EXPECT_THAT(b_.lost, IsEmpty());
}

TEST_F(Transports, SilentConnectionsMakeRoomForADaemon) {
  TransportLimits limits = patient();
  limits.strangers = 1;
  start(b_, limits);
  const Stranger silent(loop_.get(), b_.address, "p");  // without a byte, it stays in the kernel
  run_until([&] { return silent.connected; });
  deliver(a_, b_, "let me in");
  run_until([&] { return silent.hung_up; });
  EXPECT_THAT(a_.lost, IsEmpty());
}

TEST_F(Transports, AFloodFromOneHostTakesNoOtherHostsPlace) {
  TransportLimits limits = patient();
  limits.strangers = 2;
  start(b_, limits);
  const Stranger slow(loop_.get(), b_.address, "p", make_address(INADDR_LOOPBACK, 0));
  run_until([&] { return slow.connected; });
  const Stranger first(loop_.get(), b_.address, "p");
  const Stranger second(loop_.get(), b_.address, "p");
  run_until([&] { return slow.hung_up || first.hung_up || second.hung_up; });
  EXPECT_FALSE(slow.hung_up);
}

TEST_F(Transports, ASilentConnectionHasADeadline) {
  TransportLimits limits = patient();
  limits.times.handshake = 5ms;
  start(b_, limits);
  const Stranger silent(loop_.get(), b_.address, "");
  run_until([&] { return silent.hung_up; });
  EXPECT_THAT(b_.lost, IsEmpty());
}

TEST_F(Transports, ProbesDoNotFillAPausedDaemonsBacklog) {
  start(b_, patient(), "secret", frozen_.get());
  int accepted = 0;
  Prober prober(loop_.get(), a_.address,
                [&](const Prober::Answer& answer) { accepted += answer.listening ? 1 : 0; });
  for (int sent = 100; sent <= 5000; sent += 100) {  // the backlog holds 4,096 at most
    for (int count = 0; count < 100; ++count) prober.probe(current_time(), b_.address);
    run_until([&] { return accepted == sent; });
  }
}

TEST_F(Transports, AnAnsweredProbeRenewsADialThatHangsAndLosesNothing) {
  TransportLimits limits = patient();
  limits.times.connect = 10s;
  start(a_, limits);
  b_.transport.reset();
  Handle cut = silent_port(frozen_.get(), b_.address);
  a_.transport->send(current_time() - 10s, b_.address, "held up");  // so this dial is out of time
  cut.reset();
  start(b_);
  a_.transport->path_works(current_time(), b_.address, current_time());
  run_until([&] { return !b_.got.empty() || !a_.lost.empty(); });
  EXPECT_THAT(b_.got, ElementsAre("held up"));
}

// TCP's retry of the first packet stands for a long round trip.
TEST_F(Transports, ADialThatIsAnsweredLateStillMakesALink) {
  TransportLimits limits = patient();
  limits.times.connect = 10ms;
  limits.times.overdue = 1h;
  start(a_, limits);
  b_.transport.reset();
  Handle far = silent_port(frozen_.get(), b_.address);
  for (size_t dials = 1; dials <= 2; ++dials) {
    a_.send(b_, "given up");
    run_until([&] { return a_.lost.size() == dials; });
  }
  far.reset();
  start(b_);
  run_until([&] { return b_.counters.peers == 1; });
  deliver(a_, b_, "through");
  EXPECT_THAT(b_.got, ElementsAre("through"));
}

TEST_F(Transports, APortInUseIsNamed) {
  EXPECT_ERROR(Transport::open(loop_.get(), {a_.address}, b_, b_.counters),
               to_string(a_.address) + ": address already in use");
}

}  // namespace
}  // namespace pset
