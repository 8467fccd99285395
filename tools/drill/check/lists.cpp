#include <set>
#include <unordered_set>

#include "check/checks.hpp"
#include "history/skips.hpp"

namespace pset::drill {
namespace {

using Ids = std::vector<uint32_t>;

Ids without_vacancies(Ids ids) {
  std::erase(ids, PSET_VACANT);
  return ids;
}

void check_one_list(const Evidence& evidence, Findings& findings) {
  for (const SetSeen& seen : evidence.history.sets) {
    const KnownVersion& known = *evidence.find(seen.set, seen.version);
    const bool same_list =
        !seen.listed || known.members == nullptr || *known.members == seen.members;
    if (seen.digest != known.digest || !same_list) {
      findings.add("one_list", "slot {} has another list for {} than others have", seen.slot,
                   evidence.name(seen.set, seen.version));
    } else if (seen.epoch != known.epoch) {
      findings.add("no_reuse", "{} was made in epoch {} and in epoch {}",
                   evidence.name(seen.set, seen.version), known.epoch, seen.epoch);
    }
  }
}

void check_one_view(const Evidence& evidence, Findings& findings) {
  std::map<uint64_t, uint64_t> digests;
  for (const ViewSeen& seen : evidence.history.views) {
    if (digests.try_emplace(seen.epoch, seen.digest).first->second != seen.digest) {
      findings.add("one_view", "slot {} has another view of epoch {} than others have", seen.slot,
                   seen.epoch);
    }
  }
  for (const Call& call : evidence.history.calls) {
    if (!call.ok() || (call.op != Op::kLatest && !call.is_meeting())) continue;
    const auto view = evidence.views.find(call.epoch);
    if (view != evidence.views.end() && view->second->versions[call.set] != call.version) {
      findings.add("one_view", "slot {} got {} with epoch {}, which others saw with version {}",
                   call.slot, evidence.name(call.set, call.version), call.epoch,
                   view->second->versions[call.set]);
    }
  }
}

void check_version_order(const Evidence& evidence, uint32_t set, Findings& findings) {
  uint64_t last_epoch = 0;
  for (const auto& [version, known] : evidence.versions[set]) {
    if (known.epoch <= std::exchange(last_epoch, known.epoch)) {
      findings.add("no_reuse", "{}, of epoch {}, is no later than the version before it",
                   evidence.name(set, version), known.epoch);
    }
  }
  uint64_t highest = 0;
  bool deleted = false;
  for (const auto& [epoch, view] : evidence.views) {
    const uint64_t version = view->versions[set];
    if (version == 0 && highest > 0 && evidence.job.sets[set].kind != SetKind::kScratch) {
      findings.add("no_loss", "epoch {} lacks {}, which nobody deleted", epoch,
                   evidence.name(set, highest));
    } else if (version != 0 && (version < highest || (deleted && version == highest))) {
      findings.add("no_reuse", "epoch {} has {} after version {}", epoch,
                   evidence.name(set, version), highest);
    }
    deleted = version == 0;
    highest = std::max(highest, version);
  }
}

// No drill runs `pset recover`. So a skip takes a time without a majority, and kills that may have
// torn half of the logs. A log counts until its daemon has caught up, and so may absent seats.
Nanos first_cause_of_a_skip(const Evidence& evidence) {
  const Timeline& timeline = evidence.timeline;
  const uint32_t founders = evidence.job.cluster.nodes + evidence.job.cluster.spare_nodes;
  const auto are_half_in_doubt = [&](Nanos time) {
    uint32_t killed = 0;
    for (uint32_t node = 0; node < evidence.job.all_nodes; ++node)
      killed += timeline.node(node).dead.touches(time - kCatchUpLimit, time);
    return 2 * (killed + evidence.job.all_nodes / 10) >= founders;
  };
  Nanos first = kForever;
  for (uint32_t node = 0; node < evidence.job.all_nodes; ++node) {
    for (const Period dead : timeline.node(node).dead.all()) {
      if (dead.from >= first || timeline.has_majority(dead.from, dead.until)) continue;
      if (are_half_in_doubt(dead.from)) first = dead.from;
    }
  }
  return first;
}

void check_skips(const Evidence& evidence, Findings& findings) {
  const Nanos cause = first_cause_of_a_skip(evidence);
  for (uint32_t set = 0; set < evidence.versions.size(); ++set) {
    const auto& versions = evidence.versions[set];
    const auto skipped = std::ranges::find_if(
        versions, [](const auto& known) { return first_in_row(known.first) != 1; });
    if (skipped == versions.end()) continue;
    const Nanos seen = evidence.first_seen(skipped->second.epoch);
    if (cause != kForever && seen + evidence.job.skew >= cause) continue;
    findings.add("no_loss", "{} follows a skip, though no commit can have been lost",
                 evidence.name(set, skipped->first));
  }
}

void check_nothing_lost(const Evidence& evidence, Findings& findings) {
  for (const Call& call : evidence.history.calls) {
    const bool fetches = call.op == Op::kLookup || call.op == Op::kHistory || call.op == Op::kAudit;
    if (!fetches || (call.status != PSET_NOT_FOUND && call.status != PSET_NOT_YET)) continue;
    if (call.op == Op::kAudit && evidence.is_skipped(call.set, call.version)) continue;
    // Processes ask only for versions that their view shows to exist. A daemon that has started
    // again may not have caught up with them, unless it has just answered a 'latest'.
    const Timeline::Node& node = evidence.timeline.node_of(call.slot);
    const bool restarted =
        node.dead.touches({}, call.end) || node.failing_disk.touches({}, call.end);
    if (call.op == Op::kAudit || !restarted) {
      findings.add("no_loss", "at {}, slot {} could not get {}", evidence.when(call.end), call.slot,
                   evidence.name(call.set, call.version));
    }
  }
}

// Nothing if a parent's list is unknown.
std::optional<Ids> union_of_parents(const Evidence& evidence, uint32_t set, const ViewSeen& view) {
  Ids members;
  std::unordered_set<uint32_t> present;
  for (const uint32_t parent : evidence.job.sets[set].parents) {
    const KnownVersion* known = evidence.find(parent, view.versions[parent]);
    if (known == nullptr || known->members == nullptr) return std::nullopt;
    for (const uint32_t id : without_vacancies(known->list())) {
      if (present.insert(id).second) members.push_back(id);
    }
  }
  return members;
}

void check_union(const Evidence& evidence, uint32_t set, Findings& findings) {
  std::set<std::vector<uint64_t>> checked;
  for (const auto& [epoch, view] : evidence.views) {
    std::vector<uint64_t> versions = {view->versions[set]};
    for (const uint32_t parent : evidence.job.sets[set].parents) {
      versions.push_back(view->versions[parent]);
    }
    const KnownVersion* known = evidence.find(set, versions.front());
    if (known == nullptr || known->members == nullptr || !checked.insert(versions).second) continue;
    const auto expected = union_of_parents(evidence, set, *view);
    if (expected && *expected != without_vacancies(known->list())) {
      findings.add("whole_repair", "in epoch {}, {} is not the union of its parents", epoch,
                   evidence.name(set, versions.front()));
    }
  }
}

// A process that a repair takes out of one set is in no other set of that view.
void check_whole_repairs(const Evidence& evidence, Findings& findings) {
  std::map<uint64_t, std::unordered_set<uint32_t>> removed;
  for (const Removal& removal : evidence.removals) removed[removal.epoch].insert(removal.id);
  for (const auto& [epoch, ids] : removed) {
    const auto view = evidence.views.find(epoch);
    for (uint32_t set = 0; view != evidence.views.end() && set < evidence.versions.size(); ++set) {
      const uint64_t version = view->second->versions[set];
      const KnownVersion* known = evidence.find(set, version);
      for (const uint32_t id : known != nullptr ? known->list() : Ids{}) {
        if (!ids.contains(id)) continue;
        findings.add("whole_repair", "epoch {} puts process {} out, but leaves it in {}", epoch, id,
                     evidence.name(set, version));
      }
    }
  }
}

void check_no_repeats(const Evidence& evidence, uint32_t set, Findings& findings) {
  for (const auto& [version, known] : evidence.versions[set]) {
    Ids ids = without_vacancies(known.list());
    std::ranges::sort(ids);
    if (const auto twice = std::ranges::adjacent_find(ids); twice != ids.end()) {
      findings.add("one_list", "{} has process {} twice", evidence.name(set, version), *twice);
    }
  }
}

void check_ids(const Evidence& evidence, Findings& findings) {
  std::unordered_set<uint32_t> given;
  for (const Call& call : evidence.history.calls) {
    for (uint32_t offset = 0; call.op == Op::kAttach && call.ok() && offset < call.count;
         ++offset) {
      if (given.insert(call.value + offset).second) continue;
      findings.add("no_reuse", "slot {} got the id {}, which another process has had",
                   call.slot + offset, call.value + offset);
    }
  }
}

}  // namespace

void check_lists(const Evidence& evidence, Findings& findings) {
  check_one_list(evidence, findings);
  check_one_view(evidence, findings);
  check_skips(evidence, findings);
  check_nothing_lost(evidence, findings);
  check_whole_repairs(evidence, findings);
  check_ids(evidence, findings);
  for (uint32_t set = 0; set < evidence.versions.size(); ++set) {
    check_version_order(evidence, set, findings);
    if (evidence.job.sets[set].kind == SetKind::kUnion) {
      check_union(evidence, set, findings);
    } else {
      check_no_repeats(evidence, set, findings);
    }
  }
}

}  // namespace pset::drill
