#include "os/shell_command.hpp"

#include <gtest/gtest.h>
#include <poll.h>
#include <unistd.h>

namespace pset::launch {
namespace {

// No time passes for the hook, so only its descriptor can tell of the end.
std::string failure_once_readable(const std::string& command) {
  Hook hook(command, {}, STDERR_FILENO, std::chrono::minutes(1));
  pollfd ended{hook.descriptor(), POLLIN};
  EXPECT_EQ(poll(&ended, 1, 60'000), 1);
  const Result<> outcome = hook.outcome(Time()).value_or(Result<>());
  EXPECT_EQ(hook.descriptor(), -1);
  return outcome ? "" : outcome.error().message;
}

TEST(Hook, WakesItsOwnerWhenTheCommandExits) {
  EXPECT_EQ(failure_once_readable("exit 3"), "exited with status 3");
}

TEST(Hook, FailsWithoutWaitingForTheLimitWhenItsGroupIsKilled) {
  const std::string in_own_group =
      fmt::format("[ $(cut -d' ' -f5 /proc/$$/stat) != {} ]", getpgrp());
  EXPECT_EQ(failure_once_readable(in_own_group + " && kill -s KILL 0"), "was killed");
}

}  // namespace
}  // namespace pset::launch
