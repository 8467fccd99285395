#include <set>

#include "check/checks.hpp"

namespace pset::drill {
namespace {

using Kind = ProposedEdit::Kind;

void check_effect(const Evidence& evidence, const Call& call, const ProposedEdit& edit,
                  Findings& findings) {
  const auto view = evidence.views.find(call.epoch);
  bool shows = view == evidence.views.end() || edit.kind == Kind::kCreate ||
               view->second->versions[edit.set] != edit.version;
  const KnownVersion* made = evidence.find(edit.set, edit.version + 1);
  if (edit.kind == Kind::kSwap && made != nullptr && made->members != nullptr) {
    const std::vector<uint32_t> members = made->list();
    const uint32_t holder = edit.rank < members.size() ? members[edit.rank] : PSET_VACANT;
    shows &= made->epoch <= call.epoch &&
             (edit.incoming == std::vector{PSET_ANY_SPARE} ? holder != edit.outgoing
                                                           : edit.incoming == std::vector{holder});
  }
  if (!shows) {
    findings.add("publish_once", "slot {}'s change to {} succeeded at {}, but does not show",
                 call.slot, evidence.name(edit.set, edit.version), evidence.when(call.end));
  }
}

void check_successes(const Evidence& evidence, Findings& findings) {
  std::map<std::pair<uint32_t, uint64_t>, uint64_t> winners;
  for (const auto& [id, attempts] : evidence.proposals) {
    if (!attempts.succeeded()) continue;
    for (const ProposedEdit& edit : attempts.proposal->edits) {
      check_effect(evidence, *attempts.last, edit, findings);
      if (edit.kind == Kind::kCreate) continue;
      if (winners.try_emplace({edit.set, edit.version}, id).first->second != id) {
        findings.add("publish_once", "two changes succeeded on condition of {}",
                     evidence.name(edit.set, edit.version));
      }
    }
  }
}

// For each set, when each create that may have been applied was proposed.
std::vector<std::multiset<Nanos>> find_creates(const Evidence& evidence) {
  std::vector<std::multiset<Nanos>> creates(evidence.job.sets.size());
  for (const auto& [id, attempts] : evidence.proposals) {
    for (const ProposedEdit& edit : attempts.proposal->edits) {
      if (edit.kind == Kind::kCreate && !attempts.refused()) {
        creates[edit.set].insert(attempts.proposal->time);
      }
    }
  }
  return creates;
}

// A create has no version as its condition, so only the product's memory keeps a retry from being
// applied again after a delete.
void check_creations(const Evidence& evidence, uint32_t set, size_t creates, Findings& findings) {
  size_t creations = 0;
  bool existed = false;
  for (const auto& [epoch, view] : evidence.views) {
    const bool exists = view->versions[set] != 0;
    creations += exists && !existed ? 1 : 0;
    existed = exists;
  }
  if (creations > creates) {
    findings.add("publish_once", "{} was created {} times by {} changes",
                 evidence.job.sets[set].name, creations, creates);
  }
}

// The view of the first 'latest' that began after `time`, among those that are listed.
const ViewSeen* view_after(const Evidence& evidence, Nanos time) {
  for (const Call& call : evidence.calls_ended_from(time)) {
    if (call.op != Op::kLatest || !call.ok() || call.begin <= time) continue;
    if (const auto view = evidence.views.find(call.epoch); view != evidence.views.end()) {
      return view->second;
    }
  }
  return nullptr;
}

bool may_be_gone(const Evidence& evidence, uint32_t id, Nanos time) {
  const Life* life = evidence.life(id);
  return life == nullptr || life->left != kForever || life->told_evicted != kForever ||
         !evidence.timeline.is_connected(life->slot, life->asked, time);
}

bool may_conflict(const Evidence& evidence, const ProposedEdit& edit, Nanos time,
                  const std::multiset<Nanos>& creates) {
  // PSET_ANY_SPARE is no known process, and indeed there may have been no spare.
  const auto gone = [&](uint32_t id) { return may_be_gone(evidence, id, time); };
  if (std::ranges::any_of(edit.incoming, gone)) return true;
  if (edit.kind == Kind::kCreate) return !creates.empty() && *creates.begin() <= time;
  const KnownVersion* next = evidence.find(edit.set, edit.version + 1);
  if (next != nullptr && evidence.first_seen(next->epoch) <= time) return true;
  const ViewSeen* later = view_after(evidence, time);
  return later == nullptr || later->versions[edit.set] != edit.version;
}

}  // namespace

void check_publishes(const Evidence& evidence, Findings& findings) {
  check_successes(evidence, findings);
  // The rest counts on knowing every change that was proposed.
  if (!evidence.job.unrecorded.empty()) return;
  const auto creates = find_creates(evidence);
  for (uint32_t set = 0; set < creates.size(); ++set) {
    if (evidence.job.sets[set].kind != SetKind::kScratch) continue;
    check_creations(evidence, set, creates[set].size(), findings);
  }
  for (const auto& [id, attempts] : evidence.proposals) {
    const Call* call = attempts.last;
    if (call == nullptr || call->status != PSET_CONFLICT) continue;
    const auto explains = [&](const ProposedEdit& edit) {
      return may_conflict(evidence, edit, call->end + evidence.job.skew, creates[edit.set]);
    };
    if (std::ranges::none_of(attempts.proposal->edits, explains)) {
      findings.add("real_conflict", "slot {}'s change was refused at {}, but its conditions held",
                   call->slot, evidence.when(call->end));
    }
  }
}

}  // namespace pset::drill
