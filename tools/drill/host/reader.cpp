#include "host/reader.hpp"

#include "base/hash.hpp"

namespace pset::drill {
namespace {

using namespace std::chrono_literals;

// Hosts wait for different times, so that they don't all read at once.
constexpr Nanos kLeastQuiet = 250ms;
constexpr Nanos kQuietSpread = 200ms;
constexpr Nanos kLongestWait = 1500ms;
constexpr size_t kMostUnreadViews = 6;
// A witness may have thousands to read, and its processes make no calls meanwhile.
constexpr size_t kMostReadAtOnce = kMostUnreadViews;

}  // namespace

Reader::Reader(Board& board, Journal& journal, uint32_t first_slot, bool witness)
    : board_(board),
      journal_(journal),
      first_slot_(first_slot),
      witness_(witness),
      quiet_time_(kLeastQuiet + Nanos(hash_number(first_slot) % kQuietSpread.count())),
      newest_(board.script().job.sets.size()) {
  for (const PlannedSet& set : board.script().job.sets) {
    set_by_name_.emplace(set.name, set_by_name_.size());
  }
}

std::optional<uint32_t> Reader::set_named(std::string_view name) const {
  const auto found = set_by_name_.find(name);
  return found == set_by_name_.end() ? std::nullopt : std::optional(found->second);
}

SnapshotPointer Reader::take(ViewHandle view, Nanos time) {
  const uint64_t epoch = pset_view_epoch(view.get());
  if (latest_ && latest_->epoch == epoch) return latest_;

  const Job& job = board_.script().job;
  auto snapshot = std::make_shared<Snapshot>(Snapshot{std::move(view), epoch, {}});
  for (const uint32_t group : job.groups) {
    snapshot->groups.push_back(set_in(snapshot->view.get(), job.sets[group].name.c_str()));
  }
  if (latest_ && latest_->epoch > epoch) return snapshot;

  latest_ = snapshot;
  if (!witness_ && unread_views_.size() == kMostUnreadViews) unread_views_.pop_back();
  unread_views_.push_back(snapshot);
  oldest_unread_ = std::min(oldest_unread_, time);
  postpone(time);
  return snapshot;
}

void Reader::take(uint32_t set, SetHandle handle, Nanos time) {
  if (versions_read_.contains({set, pset_set_version(handle.get())})) return;
  unread_sets_.emplace_back(set, std::move(handle));
  oldest_unread_ = std::min(oldest_unread_, time);
  postpone(time);
}

void Reader::postpone(Nanos time) { quiet_at_ = time + quiet_time_; }

Nanos Reader::deadline() const {
  return oldest_unread_ == kForever ? kForever : std::min(quiet_at_, oldest_unread_ + kLongestWait);
}

std::vector<uint32_t> Reader::read() {
  std::set<uint32_t> changed;
  for (size_t count = 0; count < kMostReadAtOnce && !unread_views_.empty(); ++count) {
    read_view(*unread_views_.front(), changed);
    unread_views_.pop_front();
  }
  for (const auto& [set, handle] : unread_sets_) read_set(set, handle.get());
  unread_sets_.clear();
  if (unread_views_.empty()) oldest_unread_ = kForever;
  journal_.prepare();
  return {changed.begin(), changed.end()};
}

void Reader::read_all() {
  while (oldest_unread_ != kForever) std::ignore = read();
}

void Reader::read_view(const Snapshot& snapshot, std::set<uint32_t>& changed) {
  const pset_view* view = snapshot.view.get();
  ViewSeen seen{first_slot_, snapshot.epoch, hash_number(snapshot.epoch),
                std::vector<uint64_t>(newest_.size())};
  for (size_t index = 0; index < pset_view_count(view); ++index) {
    const char* name = pset_view_name(view, index);
    const uint64_t version = pset_view_version(view, name);
    seen.digest = hash_number(version, hash_bytes(name, seen.digest));
    const auto set = set_named(name);
    if (!set) continue;
    seen.versions[*set] = version;
    if (newest_[*set] && pset_set_version(newest_[*set].get()) == version) continue;
    newest_[*set] = set_in(view, name);
    read_set(*set, newest_[*set].get());
    changed.insert(*set);
  }
  if (board_.is_listed(seen.digest)) seen.versions.clear();
  journal_.add(seen);
  board_.set_listed(seen.digest);
}

void Reader::read_set(uint32_t set, const pset_set* handle) {
  SetSeen seen{first_slot_, set, pset_set_version(handle), pset_set_epoch(handle)};
  if (!versions_read_.emplace(set, seen.version).second) return;
  members_.resize(pset_set_size(handle));
  pset_set_members(handle, members_.data(), members_.size());
  seen.digest = hash_bytes(
      {reinterpret_cast<const char*>(members_.data()), members_.size() * sizeof(uint32_t)},
      hash_number(seen.version, set));
  seen.listed = !board_.is_listed(seen.digest);
  if (seen.listed) seen.members = to_runs(members_);
  journal_.add(seen);
  board_.set_listed(seen.digest);
}

}  // namespace pset::drill
