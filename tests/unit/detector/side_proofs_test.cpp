#include "detector/side_proofs.hpp"

#include <gtest/gtest.h>

#include "../agreement/fixtures.hpp"

namespace pset::test {
namespace {

using namespace std::chrono_literals;

constexpr Address kPeer{7};
const Settings kSettings{.arp_wait = kArpRetry};

TEST(SideProofs, AProofIsRenewedBeforeItLapses) {
  SideProofs proofs(kSettings);
  proofs.note(kStart, kPeer, SideNews::kProved);
  proofs.check(kStart + 3200ms, kPeer);
  EXPECT_TRUE(proofs.take_checks().empty());
  proofs.check(kStart + 4800ms, kPeer);
  EXPECT_EQ(proofs.take_checks().size(), 1);
  EXPECT_TRUE(proofs.is_proved(kStart + 6500ms, kPeer));
  EXPECT_FALSE(proofs.is_proved(kStart + 7200ms, kPeer));
}

TEST(SideProofs, AProofAgesDuringAStall) {
  SideProofs proofs(kSettings);
  proofs.note(kStart, kPeer, SideNews::kProved);
  proofs.stalled(1min);
  EXPECT_FALSE(proofs.is_proved(kStart, kPeer));
}

TEST(SideProofs, AJobWithoutAnArpWaitChecksNothing) {
  const Settings settings{.arp_wait = Duration()};
  SideProofs proofs(settings);
  proofs.check(kStart, kPeer);
  EXPECT_TRUE(proofs.take_checks().empty());
}

}  // namespace
}  // namespace pset::test
