#include "os/procfs.hpp"

#include <sys/resource.h>
#include <sys/wait.h>

#include "os/spawn.hpp"
#include "support/results.hpp"

namespace pset::launch {
namespace {

template <class Look>
auto without_descriptors(Look look) {
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  auto found = look();
  setrlimit(RLIMIT_NOFILE, &usual);
  return found;
}

TEST(ProcFiles, AFailedLookIsNeitherADeathNorALackOfChildren) {
  const pid_t child = must(spawn({.arguments = {"sleep", "1000"}}));
  const auto look = [&] { return state_of(child); };
  const ProcessState state = without_descriptors(look);
  EXPECT_TRUE(state.unknown);
  EXPECT_FALSE(state.dying || state.dead);
  EXPECT_EQ(state.session, child);
  EXPECT_FALSE(without_descriptors([] { return children_of(getpid()); }).is_none());
  EXPECT_FALSE(without_descriptors([] { return family_of(getpid()); }).is_whole);
  EXPECT_FALSE(without_descriptors(all_processes).is_whole);
  EXPECT_TRUE(children_of(child).is_none());

  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  EXPECT_TRUE(without_descriptors(look).dead);
  EXPECT_TRUE(without_descriptors([&] { return children_of(child); }).is_none());
}

}  // namespace
}  // namespace pset::launch
