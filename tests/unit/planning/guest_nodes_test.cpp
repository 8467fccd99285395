#include "directory/guest_nodes.hpp"

#include "job.hpp"

namespace pset::test {
namespace {

TEST(GuestNodes, FollowAlarmsAndVersionsAfterANodeWithoutGuests) {
  Job job(kCoupled, 8);
  GuestNodes guests(job.directory);
  const auto nodes_of = [&](const SetName& version, const Alarm* alarm) {
    const auto has_guest = guests.test_for(version, alarm);
    Ids nodes = expand({{0, 9}});
    std::erase_if(nodes, [&](uint32_t node) { return !has_guest(NodeId(node)); });
    return nodes;
  };
  EXPECT_EQ(nodes_of(at("ice", 1), nullptr), (Ids{3, 4, 5}));
  EXPECT_FALSE(guests.test_for(at("ice", 2), nullptr));
  for (const uint32_t spare : {7, 8}) {
    const Alarm alarm{job.applied().next(), {{5, 1}}, {{at("ice", 1), {{spare, 1}}}}};
    EXPECT_EQ(nodes_of(at("ice", 2), &alarm), (Ids{3, 5, spare - 1}));
    EXPECT_EQ(nodes_of(at("ice", 1), &alarm), (Ids{3, 4, 5}));
    EXPECT_EQ(nodes_of(at("ocean", 1), &alarm), (Ids{0, 1, 2, 3}));
  }
  job.kill({1});
  EXPECT_EQ(nodes_of(at("ocean", 2), nullptr), (Ids{1, 2, 3, 6}));
}

}  // namespace
}  // namespace pset::test
