#include <set>
#include <unordered_set>

#include "check/checks.hpp"
#include "directory/limits.hpp"

namespace pset::drill {
namespace {

// A vacancy and a spare that have stood side by side for so long were not about to meet.
constexpr Nanos kTimeToFill = kCatchUpLimit / 2;

using Versions = std::map<uint64_t, KnownVersion>;

// A set that shrinks moves its ranks, and then differs in size.
void check_survivors(const Evidence& evidence, uint32_t set, Findings& findings) {
  std::vector<uint32_t> before;
  uint64_t previous = 0;
  for (const auto& [version, known] : evidence.versions[set]) {
    std::vector<uint32_t> after = known.list();
    const bool comparable =
        std::exchange(previous, version) + 1 == version && before.size() == after.size();
    std::unordered_set<uint32_t> displaced;
    for (size_t rank = 0; comparable && rank < after.size(); ++rank) {
      if (before[rank] != after[rank] && before[rank] != PSET_VACANT)
        displaced.insert(before[rank]);
    }
    for (size_t rank = 0; !displaced.empty() && rank < after.size(); ++rank) {
      if (!displaced.contains(after[rank])) continue;
      findings.add("ranks_kept", "{} moved process {} to rank {}", evidence.name(set, version),
                   after[rank], rank);
    }
    before = std::move(after);
  }
}

// Leaves out a rank that may be vacant for having crashed too often.
std::optional<size_t> find_vacancy(const Versions& versions) {
  const std::vector<uint32_t> last = versions.rbegin()->second.list();
  const size_t rank = std::ranges::find(last, PSET_VACANT) - last.begin();
  if (rank == last.size()) return std::nullopt;
  std::set<uint32_t> holders;
  for (const auto& [version, known] : versions) {
    const std::vector<uint32_t> list = known.list();
    if (rank < list.size() && list[rank] != PSET_VACANT) holders.insert(list[rank]);
  }
  return holders.size() < kMaxCrashes ? std::optional(rank) : std::nullopt;
}

std::optional<uint32_t> find_idle_spare(const Evidence& evidence, Nanos since) {
  std::unordered_set<uint32_t> used;
  for (const Versions& versions : evidence.versions) {
    for (const auto& [version, known] : versions) {
      for (const uint32_t id : known.list()) used.insert(id);
    }
  }
  for (const auto& [id, life] : evidence.lives) {
    const bool spare =
        life.asked > evidence.job.start || life.slot >= evidence.job.cluster.working_processes();
    const bool in_job = life.left == kForever && life.told_evicted == kForever;
    if (spare && in_job && life.asked <= since && !used.contains(id) &&
        evidence.timeline.is_connected(life.slot, life.asked, evidence.job.end)) {
      return id;
    }
  }
  return std::nullopt;
}

}  // namespace

void check_ranks(const Evidence& evidence, Findings& findings) {
  const Nanos since = evidence.job.end - kTimeToFill;
  for (uint32_t set = 0; set < evidence.versions.size(); ++set) {
    const Versions& versions = evidence.versions[set];
    if (evidence.job.sets[set].kind > SetKind::kSample || versions.empty()) continue;
    check_survivors(evidence, set, findings);
    const auto& [version, known] = *versions.rbegin();
    const auto rank =
        evidence.first_seen(known.epoch) <= since ? find_vacancy(versions) : std::nullopt;
    if (const auto spare = rank ? find_idle_spare(evidence, since) : std::nullopt) {
      findings.add("spares_used", "rank {} of {} stayed vacant beside the spare {}", *rank,
                   evidence.name(set, version), *spare);
    }
  }
}

}  // namespace pset::drill
