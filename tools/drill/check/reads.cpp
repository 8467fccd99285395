#include "check/checks.hpp"

namespace pset::drill {
namespace {

constexpr Nanos kProbeEvery = std::chrono::milliseconds(250);

// Returns the epoch that the call shows the process to have reached.
uint64_t check_step(const Evidence& evidence, const Call& call, uint32_t slot, uint64_t mark,
                    Findings& findings) {
  if (call.epoch != 0 && call.epoch < mark) {
    findings.add("monotonic", "at {}, slot {} was given epoch {} after epoch {}",
                 evidence.when(call.end), slot, call.epoch, mark);
  }
  if (call.op != Op::kLookup || !call.ok()) return call.epoch;
  const auto& versions = evidence.versions[call.set];
  const auto next = versions.upper_bound(call.version);
  if (next != versions.end() && next->second.epoch <= mark) {
    findings.add("monotonic", "at {}, slot {} was given {} after version {}",
                 evidence.when(call.end), slot, evidence.name(call.set, call.version), next->first);
  }
  const KnownVersion* known = evidence.find(call.set, call.version);
  return known != nullptr ? known->epoch : 0;
}

void check_monotonic(const Evidence& evidence, Findings& findings) {
  std::vector<uint64_t> marks(evidence.job.slots());
  for (const Call& call : evidence.history.calls) {
    for (uint32_t slot = call.slot; slot < call.slot_end(); ++slot) {
      if (call.op == Op::kBirth || call.op == Op::kAttach) marks[slot] = 0;
      marks[slot] = std::max(marks[slot], check_step(evidence, call, slot, marks[slot], findings));
    }
  }
}

void check_answer(const Evidence& evidence, const Call& call, Findings& findings) {
  const bool fetches = call.op == Op::kLookup || call.op == Op::kHistory || call.op == Op::kAudit;
  if (fetches && call.version != static_cast<uint64_t>(call.given)) {
    findings.add("one_list", "slot {} asked for {} and got version {}", call.slot,
                 evidence.name(call.set, call.given), call.version);
  }
  if (call.op != Op::kLatest && call.op != Op::kPublish) return;
  const uint64_t known = evidence.epoch_by(call.begin - evidence.job.skew - Nanos(1));
  if (call.epoch < known) {
    findings.add("linearizable", "slot {} asked at {} and got epoch {}, but epoch {} was out at {}",
                 call.slot, evidence.when(call.begin), call.epoch, known,
                 evidence.when(evidence.first_seen(known)));
  }
}

void check_minority(const Evidence& evidence, const Call& call, Findings& findings) {
  const Nanos skew = evidence.job.skew;
  const Periods& minority = evidence.timeline.node_of(call.slot).minority;
  const char* what = call.op == Op::kLatest ? "latest" : "publish";
  if (call.ok() && minority.covers(call.begin - skew, call.end + skew)) {
    findings.add("minority_refuses", "slot {}'s {} at {} succeeded in a minority", call.slot, what,
                 evidence.when(call.begin));
  }
  const Nanos due = call.begin + std::max(kRefusalLimit, kRefusalReady + call.starved);
  if (call.end > due && minority.covers(call.begin - skew, due + skew) &&
      !evidence.timeline.slot(call.slot).frozen.touches(call.begin - skew, call.end + skew)) {
    findings.add("minority_refuses",
                 "slot {}'s {} at {} in a minority took {:.3f} s, and lacked a core for {:.3f} s",
                 call.slot, what, evidence.when(call.begin), to_seconds(call.end - call.begin),
                 to_seconds(call.starved));
  }
}

// What each slot's process knows, as the calls go by.
class Progress {
 public:
  explicit Progress(const Evidence& evidence)
      : evidence_(evidence),
        next_(evidence.history.calls.begin()),
        epochs_(evidence.job.slots()),
        reported_(evidence.job.slots()) {}

  void advance_to(Nanos time) {
    for (; next_ != evidence_.history.calls.end() && next_->end <= time; ++next_) {
      for (uint32_t slot = next_->slot; slot < next_->slot_end(); ++slot)
        note(*next_, epochs_[slot]);
    }
  }

  void probe(Nanos since, Nanos time, Findings& findings) {
    const Nanos skew = evidence_.job.skew;
    const uint64_t due = evidence_.epoch_by(since - skew);
    advance_to(time + skew);
    for (uint32_t slot = 0; slot < epochs_.size(); ++slot) {
      if (epochs_[slot].value() >= due || reported_[slot] ||
          !evidence_.timeline.is_connected(slot, since - skew, time + skew)) {
        continue;
      }
      reported_[slot] = true;
      findings.add("catch_up", "at {}, slot {} held epoch {}, after 10 s in reach of epoch {}",
                   evidence_.when(time), slot, epochs_[slot].held, due);
    }
  }

 private:
  struct Known {
    uint64_t held = 0;
    bool out = false;  // it has been told so, and has no view since
    [[nodiscard]] uint64_t value() const { return out ? UINT64_MAX : held; }
  };

  static void note(const Call& call, Known& known) {
    if (call.op == Op::kBirth) known = {};
    if (call.status == PSET_EVICTED || call.op == Op::kLeave) known.out = true;
    if (call.epoch != 0) known = {std::max(known.held, call.epoch), false};
  }

  const Evidence& evidence_;
  std::vector<Call>::const_iterator next_;
  std::vector<Known> epochs_;
  std::vector<bool> reported_;
};

}  // namespace

void check_reads(const Evidence& evidence, Findings& findings) {
  check_monotonic(evidence, findings);
  for (const Call& call : evidence.history.calls) {
    if (call.ok()) check_answer(evidence, call, findings);
    if (call.op == Op::kLatest || call.op == Op::kPublish) check_minority(evidence, call, findings);
  }
}

void check_catch_up(const Evidence& evidence, Findings& findings) {
  const Job& job = evidence.job;
  // Just after each fault ends, and regularly for views that come while all is well.
  std::vector<Nanos> probes;
  for (const Fault& fault : evidence.history.faults) probes.push_back(fault.until + job.skew);
  const Nanos step = std::max(kProbeEvery, (job.end - job.start) / 1000);
  for (Nanos since = job.start; since < job.end; since += step) probes.push_back(since);
  std::ranges::sort(probes);
  probes.erase(std::unique(probes.begin(), probes.end()), probes.end());

  Progress progress(evidence);
  for (const Nanos since : probes) {
    if (since + kCatchUpLimit <= job.end) progress.probe(since, since + kCatchUpLimit, findings);
  }
}

}  // namespace pset::drill
