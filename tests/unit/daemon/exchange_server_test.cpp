#include "daemon/exchange_server.hpp"

#include <future>

#include "local/admin.hpp"
#include "local/unix_socket.hpp"
#include "support/loop.hpp"
#include "support/results.hpp"
#include "support/scratch.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;

class AdminSocket : public testing::Test {
 protected:
  AdminSocket() {
    const auto on_request = [this](ExchangeId id, std::string_view request) {
      request_ = request;
      if (reply_) server_->reply(id, *reply_);
    };
    server_ = std::make_unique<ExchangeServer>(
        loop_.get(), ExchangeServer::Protocol{.max_request_bytes = 100, .on_request = on_request});
    server_->listen(must(listen_at(dir_.path(), admin::kSocketName)));
  }

  Result<admin::Status> call(const admin::Request& request = {}, Duration timeout = 60s) {
    auto answer = std::async(std::launch::async, admin::call, dir_.path(), request, timeout);
    loop_.run_until([&] {
      server_->tick(current_time());
      return answer.wait_for(0s) == std::future_status::ready;
    });
    return answer.get();
  }

  Scratch dir_;
  TestLoop loop_;
  std::unique_ptr<ExchangeServer> server_;
  std::optional<std::string> reply_;
  std::string request_;
};

TEST_F(AdminSocket, CarriesAStatusLargerThanTheSocketsBuffer) {
  const admin::Seat seat{.host = {.name = std::string(100, 'n')}};
  reply_ = admin::with_banner(admin::Reply(admin::Status{.roster = std::vector(20'000, seat)}));
  EXPECT_EQ(must(call()).roster.size(), 20'000);
}

TEST_F(AdminSocket, CarriesAFailure) {
  reply_ = admin::with_banner(admin::Reply(admin::Failure{PSET_NO_QUORUM, "too few"}));
  const Error error = call().error();
  EXPECT_EQ(error.status, PSET_NO_QUORUM);
  EXPECT_EQ(error.message, "too few");
}

// Those decoded the bytes as they came.
TEST_F(AdminSocket, AnOlderReleasesDaemonCannotActOnARequestAndIsNamed) {
  reply_ = encode(admin::Reply(admin::Failure{PSET_BAD_ARGUMENT, "the request is malformed"}));
  EXPECT_ERROR(call(admin::Shutdown{}), "another release");
  EXPECT_FALSE(decode<admin::Request>(request_));
}

TEST_F(AdminSocket, HalfAReplyIsNoReply) {
  reply_ = admin::with_banner(admin::Reply(admin::Status{})).substr(0, admin::kBanner.size() + 20);
  EXPECT_ERROR(call(), "hung up");
}

TEST_F(AdminSocket, AnOverlongRequestIsNotServed) {
  reply_ = admin::with_banner(admin::Reply(admin::Status{}));
  EXPECT_ERROR(call(admin::Submit{End{.reason = std::string(100, 'x')}}), "hung up");
}

TEST_F(AdminSocket, SilentConnectionsMakeRoom) {
  reply_ = admin::with_banner(admin::Reply(admin::Status{.pid = 7}));
  std::vector<Descriptor> silent(300);
  for (Descriptor& socket : silent) socket = must(connect_at(dir_.path(), admin::kSocketName));
  EXPECT_EQ(must(call()).pid, 7);
}

TEST_F(AdminSocket, SilenceAndAbsenceAreToldApart) {
  EXPECT_EQ(call({}, 20ms).error().status, PSET_TIMED_OUT);
  server_.reset();
  EXPECT_EQ(admin::call(dir_.path(), {}).error().status, PSET_UNREACHABLE);
}

}  // namespace
}  // namespace pset
