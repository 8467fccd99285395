#include "launch/witnesses.hpp"

#include "support/loop.hpp"
#include "support/results.hpp"

namespace pset::launch {
namespace {

constexpr uint16_t kOthers = 40;

// Only the first `reachable` of the other voters take calls, and those after the first `living` are
// late. Then they all go.
bool finds_all_gone(uint16_t reachable, uint16_t living) {
  std::vector<Address> voters;
  std::set<Address> late;
  Witnesses witnesses(test_address(kOthers));
  {
    TestLoop loop;
    std::vector<Handle> ports;
    for (uint16_t number = 0; number < kOthers; ++number) {
      const Address address = voters.emplace_back(test_address(number));
      if (number >= living) late.insert(address);
      if (number < reachable)
        ports.push_back(must(listen_tcp(loop.get(), address, nullptr, [](uv_stream_t*, int) {})));
    }
    witnesses.follow(voters);
    witnesses.note_late(late);
    witnesses.tend(current_time());
  }
  return witnesses.hide_nothing();
}

TEST(Witnesses, DeadNodesNeverOutnumberTheLivingAmongThem) {
  for (int turn = 0; turn < 50; ++turn) ASSERT_TRUE(finds_all_gone(kOthers / 2, kOthers / 2));
}

TEST(Witnesses, DeadNodesDoNotMakeAMinorityPassForHalf) {
  for (int turn = 0; turn < 50; ++turn) {
    ASSERT_FALSE(finds_all_gone(7, kOthers / 2));
    ASSERT_FALSE(finds_all_gone(3, 3));
  }
}

}  // namespace
}  // namespace pset::launch
