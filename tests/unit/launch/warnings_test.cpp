#include "wrapper/warning_delivery.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <utility>

namespace pset::launch {
namespace {

TEST(Warnings, NoneGoesToTheChildOfAShellThatSetsItsTrapDuringTheLook) {
  const pid_t shell = fork();
  ASSERT_GE(shell, 0);
  if (shell == 0) {
    setpgid(0, 0);
    kill(getpid(), SIGSTOP);
    (void)std::signal(SIGUSR1, [](int) { _exit(0); });
    if (fork() != 0) kill(getpid(), SIGSTOP);
    alarm(10);
    for (;;) pause();
  }
  waitpid(shell, nullptr, WUNTRACED);

  Warnings warnings;
  warnings.owe(SIGUSR1);
  bool has_trap = false;
  for (int look = 0; look < 2; ++look) {
    warnings.give({shell}, true, [&] {
      if (std::exchange(has_trap, true)) return;
      kill(shell, SIGCONT);
      waitpid(shell, nullptr, WUNTRACED);
    });
  }
  kill(shell, SIGCONT);
  int status = -1;
  waitpid(shell, &status, 0);
  kill(-shell, SIGKILL);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace pset::launch
