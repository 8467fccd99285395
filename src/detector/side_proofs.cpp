#include "detector/side_proofs.hpp"

#include <algorithm>

#include "base/lists.hpp"
#include "detector/testimony.hpp"

namespace pset {
namespace {

// A peer's turn comes once in 16 beats. Every third turn renews a proof, and one renewal may fail.
constexpr int kBeatsUntilRenewal = 40;
constexpr int kBeatsOfAProof = 72;

}  // namespace

Duration SideProofs::lifetime() const { return kBeatsOfAProof * settings_.beat_interval(); }

void SideProofs::check(Time now, Address peer) {
  if (settings_.with_arp({}) == Duration()) return;
  const auto proof = proved_at_.find(peer);
  const Duration fresh_for = kBeatsUntilRenewal * settings_.beat_interval();
  if (proof == proved_at_.end() || now >= proof->second + fresh_for) add_once(checks_, peer);
}

void SideProofs::note(Time now, Address peer, SideNews news) {
  const auto renew = [&](std::map<Address, Time>& times) {
    std::erase_if(times, [&](const auto& item) { return now >= item.second + lifetime(); });
    times[peer] = now;
  };
  // No check is made during a watch, and a series of flaps can outlast a proof.
  if (news == SideNews::kProved || (news == SideNews::kAnswered && is_proved(now, peer)))
    renew(proved_at_);
  if (news == SideNews::kVouched) renew(vouched_at_);
  if (news == SideNews::kLost) proved_at_.erase(peer);
  if (news == SideNews::kNoAddress) lacked_address_at_ = now;
}

bool SideProofs::is_proved(Time now, Address peer) const {
  const auto proof = proved_at_.find(peer);
  return proof != proved_at_.end() && now < proof->second + lifetime();
}

ArpWait SideProofs::own_wait(Time now) const {
  const auto is_fresh = [&](const auto& item) { return now < item.second + lifetime(); };
  if (std::ranges::count_if(vouched_at_, is_fresh) >= kDirectWitnesses) return ArpWait::kWaived;
  return now < lacked_address_at_ + lifetime() ? ArpWait::kNoLinkLocal : ArpWait::kFewNeighbours;
}

}  // namespace pset
