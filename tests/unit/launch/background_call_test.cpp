#include "os/background_call.hpp"

#include <gtest/gtest.h>
#include <pthread.h>

namespace pset::launch {
namespace {

TEST(BackgroundCall, AThreadThatCannotStartLeavesNoSignalBlocked) {
  pthread_attr_t usual;
  pthread_attr_t impossible;
  ASSERT_EQ(pthread_getattr_default_np(&usual), 0);
  pthread_attr_init(&impossible);
  pthread_attr_setstacksize(&impossible, size_t{1} << 60);
  ASSERT_EQ(pthread_setattr_default_np(&impossible), 0);
  const bool has_started = Errand<void>().try_start([] {});
  pthread_setattr_default_np(&usual);
  pthread_attr_destroy(&usual);
  pthread_attr_destroy(&impossible);

  EXPECT_FALSE(has_started);
  sigset_t blocked;
  pthread_sigmask(SIG_SETMASK, nullptr, &blocked);
  EXPECT_FALSE(sigismember(&blocked, SIGQUIT));
}

}  // namespace
}  // namespace pset::launch
