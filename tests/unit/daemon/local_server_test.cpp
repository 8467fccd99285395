// A real socket and mailbox, in simulated time.
#include "daemon/local_server.hpp"

#include <gmock/gmock.h>

#include "local/greeting.hpp"
#include "local/mailbox.hpp"
#include "local/messages.hpp"
#include "local/unix_socket.hpp"
#include "support/loop.hpp"
#include "support/scratch.hpp"
#include "support/small_job.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;

TEST(LocalServer, LooksAtHeartbeatsOftenEnoughFromTheStartOfAJobWithAShortTimeout) {
  const Scratch scratch;
  TestLoop loop;
  SmallJob job(3, {.process_timeout = 100ms});
  const auto server = LocalServer::open(loop.get(), scratch.path(), job.node(0)).value();
  const Descriptor socket = connect_at(scratch.path(), kClientSocket).value();
  std::optional<Greeting<Descriptor>> files;
  loop.run_until([&] { return (files = receive_greeting(socket.get()).value()).has_value(); });
  Mailbox mailbox = Mailbox::open(files.value().mailbox.get(), Mailbox::Side::kProcess).value();

  const auto say_and_beat = [&](const ToDesk& message, Duration span) {
    mailbox.post(message);
    ASSERT_TRUE(mailbox.send());
    ring_bell(files.value().doorbell.get());
    for (const Time end = job.now() + span; job.now() < end;) {
      mailbox.beat();
      uv_run(loop.get(), UV_RUN_NOWAIT);
      job.turn(1ms, [&](Node& node, Time now) {
        server->before_flush(now);
        Effects effects = node.flush(now);
        server->after_flush(now, effects);
        return effects;
      });
    }
  };
  say_and_beat(Hello{}, 30ms);
  say_and_beat(Submit{{.id = RequestId(1), .action = Attach{}}}, 1s);
  EXPECT_TRUE(job.node(0).directory().processes().is_live(ProcessId(1)));
}

}  // namespace
}  // namespace pset
