#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstdlib>
#include <set>

#include "job.hpp"

namespace api_test {
namespace {

using Arguments = Job;

TEST_F(Arguments, BadOptionsNameTheirCause) {
  ::unsetenv("PSET_DIR");
  const std::string directory = cluster.directory(0);
  const char* dir = directory.c_str();
  const std::string contact(PSET_MAX_CONTACT + 1, 'x');
  EXPECT_REFUSAL(Process::attach(), PSET_BAD_ARGUMENT, "$PSET_DIR");
  EXPECT_REFUSAL(Process::attach({dir, 0, -2}), PSET_BAD_ARGUMENT, "rank -2");
  EXPECT_REFUSAL(Process::attach({dir, 0, 0, contact.c_str()}), PSET_BAD_ARGUMENT, "limit is 64");
  EXPECT_REFUSAL(Process::attach({dir, 0, 0}, -2ms), PSET_BAD_ARGUMENT, "timeout -2");
  ::setenv("PSET_RANK", "1x", 1);
  EXPECT_REFUSAL(Process::attach({dir, 0, -1}), PSET_BAD_ARGUMENT, "$PSET_RANK is \"1x\"");
  ::unsetenv("PSET_RANK");
}

TEST_F(Arguments, DefaultsComeFromTheEnvironment) {
  begin(0);
  ::setenv("PSET_DIR", cluster.directory(1).c_str(), 1);
  ::setenv("PMI_RANK", "2", 1);
  pset_process* raw = nullptr;
  ASSERT_EQ(pset_attach(nullptr, kLong.count(), &raw), PSET_OK);
  ::unsetenv("PMI_RANK");
  ::unsetenv("PSET_DIR");
  const Process process(raw);
  EXPECT_EQ(process.id(), 3U);
  EXPECT_EQ(process.describe(3).node, 1U);
}

TEST_F(Arguments, AnAttachSaysWhatItWaitedFor) {
  const std::string directory = cluster.directory(0);
  const std::string missing = cluster.directory(9);
  EXPECT_REFUSAL(Process::attach({missing.c_str(), 0, 0}, 50ms), PSET_UNREACHABLE, "daemon");
  eventually([&] {
    return status_of([&] { Process::attach({directory.c_str(), 0, 0}, 50ms); }) == PSET_TIMED_OUT;
  });
  EXPECT_THAT(pset_error_message(), HasSubstr("pset init"));

  Process process;
  Request request;
  std::tie(process, request) = Process::attach_start({directory.c_str(), 0, 0}, kLong);
  EXPECT_REFUSAL(process.latest(), PSET_BAD_ARGUMENT, "not attached");
  begin(0);
  request.finish();
  EXPECT_EQ(process.id(), 1U);
}

TEST_F(Arguments, BadCallsChangeNothing) {
  begin();
  Process& process = ranks[0];
  const uint64_t epoch = latest(process).view.epoch();
  const pset::Set ice = process.lookup("ice", 1).set;
  EXPECT_REFUSAL(process.lookup("ocean", 0), PSET_BAD_ARGUMENT, "count from 1");
  EXPECT_REFUSAL(process.lookup("a b", 1), PSET_BAD_ARGUMENT, "a b");
  EXPECT_REFUSAL(process.rebuild("oecan"), PSET_NOT_FOUND, "no set named oecan");
  EXPECT_REFUSAL(process.meet(ice), PSET_BAD_ARGUMENT, "not a member of ice@1");
  EXPECT_REFUSAL(process.meet(process.history("ocean", 1).set), PSET_BAD_ARGUMENT, "history");
  EXPECT_REFUSAL(process.end(1, std::string(2000, 'x')), PSET_BAD_ARGUMENT, "limit");
  EXPECT_REFUSAL(observe(0).rebuild("ocean"), PSET_BAD_ARGUMENT, "observer");
  EXPECT_REFUSAL(observe(0).rejoin(), PSET_BAD_ARGUMENT, "observer");
  EXPECT_REFUSAL(Change().create("x", {1, 2, 1}), PSET_BAD_ARGUMENT, "1 is listed twice");
  EXPECT_REFUSAL(Change().erase("x", 0), PSET_BAD_ARGUMENT, "count from 1");
  Change empty;
  EXPECT_REFUSAL(process.publish(empty), PSET_BAD_ARGUMENT, "no edits");
  EXPECT_EQ(latest(process).view.epoch(), epoch);
}

TEST_F(Arguments, NullIsRefusedOrReadsAsEmpty) {
  pset_result result;
  EXPECT_EQ(pset_latest(nullptr, 0, &result), PSET_BAD_ARGUMENT);
  EXPECT_EQ(result.view, nullptr);
  EXPECT_EQ(pset_lookup(nullptr, "a", 1, 0, &result), PSET_BAD_ARGUMENT);
  EXPECT_EQ(pset_attach(nullptr, 0, nullptr), PSET_BAD_ARGUMENT);
  EXPECT_EQ(pset_test(nullptr, nullptr), PSET_BAD_ARGUMENT);
  EXPECT_EQ(pset_change_delete(nullptr, "a", 1), PSET_BAD_ARGUMENT);
  EXPECT_EQ(pset_descriptor(nullptr), -1);
  EXPECT_EQ(pset_set_size(nullptr), 0U);
  EXPECT_EQ(pset_set_rank(nullptr, 1), -1);
  EXPECT_EQ(pset_view_name(nullptr, 0), nullptr);
}

TEST_F(Arguments, EachStatusHasItsOwnName) {
  std::set<std::string> names;
  for (int status = PSET_OK; status <= PSET_UNDERCUT + 1; ++status) {
    EXPECT_TRUE(names.insert(pset_status_name(static_cast<pset_status>(status))).second);
  }
  EXPECT_STREQ(pset_status_name(PSET_NO_QUORUM), "no quorum");
}

TEST_F(Arguments, GarbageOnTheSocketGetsAnErrorAndHarmsNobody) {
  begin();
  sockaddr_un address{.sun_family = AF_UNIX};
  (cluster.directory(0) / "client.sock").string().copy(address.sun_path, sizeof address.sun_path);
  const int socket = ::socket(AF_UNIX, SOCK_STREAM, 0);
  ASSERT_EQ(::connect(socket, reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
  ASSERT_EQ(::write(socket, "GET /\n", 6), 6);
  std::string reply;
  for (char byte = 0; ::read(socket, &byte, 1) == 1;) reply += byte;
  ::close(socket);
  EXPECT_THAT(reply, HasSubstr("only libpset"));
  EXPECT_EQ(rebuild("coupled", 4)[0].set.version(), 1U);
}

}  // namespace
}  // namespace api_test
