#include "launch/policy/crash_count.hpp"

#include <algorithm>
#include <csignal>

#include "os/spawn.hpp"

namespace pset::launch {
namespace {

bool is_own_making(const Ending& crash) {
  // A failure counts as a crash only in place, or by --restart-on.
  if (crash.is_failure() || crash.is_hang()) return true;
  return crash.kind == Ending::Kind::kSignalled && crash.status != status_for(SIGKILL) &&
         crash.status != status_for(SIGTERM);
}

bool are_alike(const Ending& one, const Ending& other) {
  return one.kind != Ending::Kind::kOutOfTouch && other.kind != Ending::Kind::kOutOfTouch &&
         (one.rank == other.rank || (is_own_making(one) && one.status == other.status));
}

}  // namespace

bool Crashes::note(const Ending& crash, Duration lifetime) {
  const auto is_alike = [&](const Ending& earlier) { return are_alike(crash, earlier); };
  // A bug that strikes long after each restart must still end the job.
  if (lifetime >= kLongLife) std::erase_if(crashes_, std::not_fn(is_alike));
  crashes_.push_back(crash);
  return std::ranges::count_if(crashes_, is_alike) >= limit_ ||
         crashes_.size() >= size_t{kUnlikeFactor} * limit_;
}

bool Crashes::is_last_chance() const {
  return crashes_.size() > 1 && Crashes(*this).note(crashes_.back(), {});
}

std::vector<int64_t> Crashes::pack() const {
  std::vector<int64_t> packed(crashes_.size());
  std::ranges::transform(crashes_, packed.begin(), &Ending::pack);
  return packed;
}

void Crashes::inherit(const std::vector<int64_t>& packed) {
  crashes_.resize(packed.size());
  std::ranges::transform(packed, crashes_.begin(), Ending::unpack);
}

std::string Crashes::explain(std::string_view last) const {
  return fmt::format("{}, which was crash number {} with no progress between", last, count());
}

bool Crashes::note_doubt(Duration lifetime) {
  return note({.kind = Ending::Kind::kOutOfTouch}, lifetime);
}

}  // namespace pset::launch
