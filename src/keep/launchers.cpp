#include "keep/launchers.hpp"

#include <algorithm>

#include "keep/log_calls.hpp"
#include "wire/stream.hpp"

namespace pset::keep {
namespace {

Launchers launchers_in(const admin::Status& status) {
  Launchers launchers{.has_job_ended = status.ended || status.ending};
  for (NodeId node; node.value < status.roster.size(); node = node.next()) {
    const admin::Seat& seat = status.roster[node.value];
    if (seat.launched && seat.keeper)
      launchers.ring.push_back({*seat.keeper, seat.host.rack, status.drained.test(node)});
  }
  std::ranges::stable_sort(launchers.ring, {}, &Launchers::Launcher::rack);
  return launchers;
}

}  // namespace

bool Launchers::contains(Address address) const {
  return std::ranges::find(ring, address, &Launcher::address) != ring.end();
}

std::vector<Address> Launchers::holders_for(const Launcher& self, bool has_buddies,
                                            const std::set<Address>& present) const {
  std::vector<Address> all;
  std::vector<Address> far;
  std::vector<Address> near;
  for (const Launcher& other : ring) {
    if (other.is_drained) continue;
    all.push_back(other.address);
    if (other.address == self.address) continue;
    (other.rack == self.rack ? near : far).push_back(other.address);
  }
  if (all.empty() || (has_buddies && 3 * far.size() < all.size())) return {};
  if (has_buddies) near.clear();

  const size_t place = std::ranges::find(all, self.address) - all.begin();
  const Address opposite = all[(place + all.size() / 2) % all.size()];
  for (std::vector<Address>* group : {&far, &near}) {
    if (group->empty()) continue;
    const auto found = std::ranges::find(*group, opposite);
    const auto share = static_cast<ptrdiff_t>(place % group->size());
    std::rotate(group->begin(), found != group->end() ? found : group->begin() + share,
                group->end());
    std::stable_partition(group->begin(), group->end(),
                          [&](Address one) { return present.contains(one); });
  }
  far.insert(far.end(), near.begin(), near.end());
  return far;
}

std::shared_ptr<const Launchers> LauncherCache::get(const Settings& settings, Duration most_age) {
  const Time wanted_since = current_time() - most_age;
  const std::lock_guard lock(mutex_);
  if (last_ && asked_ >= wanted_since) return last_;
  const Result<admin::Status> status = read_log(settings, {.roster = true});
  // Also after a failure, or each thread that waits here would sit out a call of its own.
  asked_ = current_time();
  if (status) last_ = std::make_shared<Launchers>(launchers_in(*status));
  return last_;
}

}  // namespace pset::keep
