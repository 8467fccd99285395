#include "check/checks.hpp"

namespace pset::drill {
namespace {

// A version that came this close to the end had no time to be rebuilt.
constexpr Nanos kTooLateToRebuild = std::chrono::milliseconds(100);

// From a process's arrival, through any retries, to the outcome that it collected.
struct Visit {
  uint32_t id = 0;
  const Call* arrival = nullptr;
  const Call* outcome = nullptr;  // a success or PSET_SUPERSEDED; null if it never got one

  [[nodiscard]] bool ended_in(const MeetingName& name) const {
    return outcome != nullptr && outcome->ok() && outcome->version == name.version &&
           outcome->meeting == name.number;
  }
  [[nodiscard]] bool may_count_for(const MeetingName& name) const {
    return (arrival->version == 0 || arrival->version == name.version) &&
           (outcome == nullptr || ended_in(name));
  }
};

class Visits {
 public:
  explicit Visits(const Evidence& evidence) : evidence_(evidence), by_slot_(evidence.job.slots()) {
    std::vector<uint32_t> ids(by_slot_.size());
    for (const Call& call : evidence.history.calls) {
      for (uint32_t slot = call.slot; slot < call.slot_end(); ++slot) {
        if (call.op == Op::kAttach && call.ok()) ids[slot] = call.value + slot - call.slot;
        if (call.op == Op::kArrive || call.is_meeting()) note(call, ids[slot], by_slot_[slot]);
      }
    }
  }

  // The process's last visit to `set` that began by `time` and that `fits`.
  template <class Fits>
  [[nodiscard]] const Visit* find(uint32_t id, uint32_t set, Nanos time, Fits fits) const {
    const Life* life = evidence_.life(id);
    if (life == nullptr) return nullptr;
    const std::vector<Visit>& visits = by_slot_[life->slot];
    const auto after = std::ranges::upper_bound(
        visits, time, {}, [](const Visit& visit) { return visit.arrival->end; });
    const auto found =
        std::find_if(std::make_reverse_iterator(after), visits.rend(), [&](const Visit& visit) {
          return visit.id == id && visit.arrival->set == set && fits(visit);
        });
    return found == visits.rend() ? nullptr : &*found;
  }

 private:
  static void note(const Call& call, uint32_t id, std::vector<Visit>& visits) {
    const auto last = std::find_if(visits.rbegin(), visits.rend(), [&](const Visit& visit) {
      return visit.arrival->set == call.set;
    });
    const bool open = last != visits.rend() && last->id == id && last->outcome == nullptr;
    if (call.op == Op::kArrive && !open) visits.push_back({id, &call});
    if (call.is_meeting() && open && (call.ok() || call.status == PSET_SUPERSEDED)) {
      last->outcome = &call;
    }
  }

  const Evidence& evidence_;
  std::vector<std::vector<Visit>> by_slot_;
};

class MeetingCheck {
 public:
  MeetingCheck(const Evidence& evidence, const MeetingName& name, Findings& findings)
      : evidence_(evidence),
        name_(name),
        calls_(evidence.meetings.at(name)),
        first_(*calls_.front()),
        title_(fmt::format("meeting {} of {}", name.number, evidence.name(name.set, name.version))),
        findings_(findings) {}

  void check_agreement() const {
    for (const Call* call : calls_) {
      if (std::tie(call->epoch, call->stamp, call->value) ==
          std::tie(first_.epoch, first_.stamp, first_.value)) {
        continue;
      }
      findings_.add(
          "meeting_agrees",
          "{} gave slot {} epoch {}, stamp {:x} and value {}, but slot {} {}, {:x} and {}", title_,
          first_.slot, first_.epoch, first_.stamp, first_.value, call->slot, call->epoch,
          call->stamp, call->value);
    }
  }

  void check_attendance(const Visits& visits, const std::vector<uint32_t>& members) const {
    // One record's calls may have ended before its `end`, but the outcome was fixed before them
    // all.
    const Nanos decided = first_.end + evidence_.job.skew;
    int64_t least = PSET_NO_VALUE;
    size_t collected = 0;
    bool complete = true;
    for (const uint32_t id : members) {
      const Visit* visit = find_attendance(visits, id, decided);
      if (visit == nullptr) {
        complete = false;
        const bool unrecorded =
            !evidence_.job.unrecorded.empty() && id != PSET_VACANT && evidence_.life(id) == nullptr;
        if (!unrecorded) explain_absence(visits, id, decided);
        continue;
      }
      least = std::min(least, visit->arrival->given);
      collected += visit->outcome != nullptr ? 1 : 0;
    }
    if (!complete) return;
    if (least == PSET_NO_VALUE ? !is_last_agreed() : least != first_.value) {
      findings_.add("meeting_minimum", "{} gave {}, but the least value was {}", title_,
                    first_.value, least);
    }
    size_t successes = 0;
    for (const Call* call : calls_) successes += call->count;
    if (successes > collected) {
      findings_.add("meeting_complete", "{} succeeded for {} processes that it does not hold",
                    title_, successes - collected);
    }
  }

 private:
  // If nobody brings a value. The last meeting may have held with nobody left alive to record it.
  [[nodiscard]] bool is_last_agreed() const {
    const auto own = evidence_.meetings.find(name_);
    const bool has_earlier =
        own != evidence_.meetings.begin() && std::prev(own)->first.set == name_.set;
    const Call* earlier = has_earlier ? std::prev(own)->second.front() : nullptr;
    if (first_.value == (earlier != nullptr ? earlier->value : PSET_NO_VALUE)) return true;
    return first_.value != PSET_NO_VALUE &&
           std::ranges::any_of(
               evidence_.calls_ended_from(earlier != nullptr ? earlier->end : Nanos{}),
               [&](const Call& call) {
                 return call.op == Op::kArrive && call.set == name_.set &&
                        call.given == first_.value && call.end <= first_.end;
               });
  }

  // One of the first to leave may have begun a further visit by `decided`, which is not the one.
  [[nodiscard]] const Visit* find_attendance(const Visits& visits, uint32_t id,
                                             Nanos decided) const {
    const auto find = [&](bool collected) {
      return visits.find(id, name_.set, decided, [&](const Visit& visit) {
        return visit.may_count_for(name_) && (visit.outcome != nullptr) == collected;
      });
    };
    const Visit* collected = find(true);
    return collected != nullptr ? collected : find(false);
  }

  void explain_absence(const Visits& visits, uint32_t id, Nanos decided) const {
    const Visit* other = visits.find(id, name_.set, decided, [&](const Visit& visit) {
      const Call* outcome = visit.outcome;
      return outcome != nullptr &&
             (outcome->ok() ? outcome->version > name_.version : outcome->version == name_.version);
    });
    if (other != nullptr) {
      findings_.add("meeting_agrees", "{} held, but process {} got another outcome", title_, id);
    } else {
      findings_.add("meeting_complete", "{} held at {}, but {} had not arrived", title_,
                    evidence_.when(first_.end),
                    id == PSET_VACANT ? "a vacant rank" : fmt::format("process {}", id));
    }
  }

  const Evidence& evidence_;
  MeetingName name_;
  const std::vector<const Call*>& calls_;
  const Call& first_;
  std::string title_;
  Findings& findings_;
};

void check_rebuilt(const Evidence& evidence, const Visits& visits, uint32_t set,
                   Findings& findings) {
  const Nanos end = evidence.job.end;
  const uint64_t version = evidence.version_at(set, evidence.epoch_by(end));
  const KnownVersion* known = evidence.find(set, version);
  if (known == nullptr || !known->is_whole()) return;
  if (evidence.first_seen(known->epoch) > end - kTooLateToRebuild) return;

  const bool held = evidence.meetings.contains({set, version, 1});
  std::vector<uint32_t> missing;
  for (const uint32_t id : known->list()) {
    const Life* life = evidence.life(id);
    if (held && life != nullptr &&
        (life->left != kForever || !evidence.timeline.is_connected(life->slot, life->asked, end))) {
      continue;
    }
    const auto left_it = [&](const Visit& visit) { return visit.ended_in({set, version, 1}); };
    if (visits.find(id, set, kForever, left_it) == nullptr) missing.push_back(id);
  }
  if (missing.empty()) return;
  findings.add("rebuilt",
               "the run ended with no vacant rank in {}, but not rebuilt by processes {:.60}",
               evidence.name(set, version), format_ranges(to_runs(missing)));
}

}  // namespace

void check_meetings(const Evidence& evidence, Findings& findings) {
  const Visits visits(evidence);
  for (const auto& [name, calls] : evidence.meetings) {
    const MeetingCheck check(evidence, name, findings);
    check.check_agreement();
    const KnownVersion* known = evidence.find(name.set, name.version);
    if (known != nullptr && known->members != nullptr)
      check.check_attendance(visits, known->list());
  }
  for (const uint32_t set : evidence.job.groups) check_rebuilt(evidence, visits, set, findings);
}

}  // namespace pset::drill
