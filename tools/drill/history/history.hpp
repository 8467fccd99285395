// The record of a run: what every process asked and got, and what was done to the job. Judging
// needs nothing else. Each OS process writes its own part, and the parts merge in any order.
#pragma once

#include <algorithm>
#include <string>
#include <tuple>
#include <vector>

#include "base/runs.hpp"
#include "plan/plan.hpp"

namespace pset::drill {

constexpr Nanos kForever = Nanos::max() / 2;  // leaves room to add to it
// Promise 5: a minority's refusal is ready by the first, so a caller that runs has it by the
// second.
constexpr Nanos kRefusalReady = std::chrono::milliseconds(1500);
constexpr Nanos kRefusalLimit = std::chrono::seconds(2);

struct Job {
  std::string name;
  uint64_t seed = 0;
  ClusterSpec cluster;
  uint32_t all_nodes = 0;
  std::vector<PlannedSet> sets;  // other records name a set by its position here
  std::vector<uint32_t> groups;
  Expectations expect;
  Nanos skew{};  // two recorded clocks differ by at most this much

  Nanos launched{};    // the first daemon
  Nanos daemons_up{};  // the last daemon answers
  Nanos start{};
  Nanos end{};
  uint32_t nodes_run = 0;
  uint32_t hosts_run = 0;
  Nanos ready{};  // every process holds version 1 of its sets
  uint32_t machines = 1;
  std::vector<uint32_t> unrecorded;  // machines whose record was lost, wholly or up to a restart
  std::vector<uint32_t> missed;      // occurrences that no machine made happen

  [[nodiscard]] uint32_t slots() const { return all_nodes * cluster.processes_per_node; }
  [[nodiscard]] uint32_t node_of(uint32_t slot) const { return slot / cluster.processes_per_node; }
  // About eight nodes have a process that reads every view, and every version at the end.
  [[nodiscard]] bool has_witness(uint32_t node) const {
    return node % std::max(all_nodes / 8, 1U) == 0;
  }
  PSET_FIELDS(name, seed, cluster, all_nodes, sets, groups, expect, skew, launched, daemons_up,
              start, end, nodes_run, hosts_run, ready, machines, unrecorded, missed)
};

enum class Op : uint8_t {
  kBirth,   // not a call: an OS process began to host these slots
  kAttach,  // or rejoin; `value` is the first slot's new id, and the others' count up from it
  kLeave,   // not a call: a rejoin has begun
  kWait,
  kLatest,
  kLookup,
  kHistory,
  kAudit,    // pset_history at the end, just after a 'latest'
  kArrive,   // not a call: a meet or a rebuild has begun, with the value `given`
  kMeet,     // on `version`, as held; `value` is the least
  kRebuild,  // `value` is the least
  kPublish,
  kRepublish  // the same change again
};

// The same call with the same outcome by `count` neighbouring slots of one OS process. All began no
// earlier than `begin` and ended no later than `end`.
struct Call {
  Op op = Op::kWait;
  uint8_t status = PSET_OK;
  uint16_t count = 1;
  uint32_t slot = 0;
  Nanos begin{};
  Nanos end{};
  uint64_t epoch = 0;  // of the view given, if any
  uint64_t tag = 0;    // a publish's proposal, or a storm's occurrence + 1
  uint32_t set = 0;
  uint32_t meeting = 0;
  uint64_t version = 0;
  uint64_t stamp = 0;
  int64_t given = 0;
  int64_t value = 0;
  // If it took over kRefusalLimit: for how long after kRefusalReady the caller got no core.
  Nanos starved{};

  [[nodiscard]] bool ok() const { return status == PSET_OK; }
  [[nodiscard]] bool is_meeting() const { return op == Op::kMeet || op == Op::kRebuild; }
  [[nodiscard]] bool is_publish() const { return op == Op::kPublish || op == Op::kRepublish; }
  // One past its last slot.
  [[nodiscard]] uint32_t slot_end() const { return slot + count; }
  PSET_FIELDS(op, status, slot, count, begin, end, epoch, tag, set, meeting, version, stamp, given,
              value, starved)
};

// An OS process has read a version's members. The first on its machine to get this digest lists
// them.
struct SetSeen {
  uint32_t slot = 0;
  uint32_t set = 0;
  uint64_t version = 0;
  uint64_t epoch = 0;  // that made it
  uint64_t digest = 0;
  bool listed = false;
  Runs members;
  PSET_FIELDS(slot, set, version, epoch, digest, listed, members)
};

// An OS process has read a view. The first on its machine to get this digest lists its versions.
struct ViewSeen {
  uint32_t slot = 0;
  uint64_t epoch = 0;
  uint64_t digest = 0;
  std::vector<uint64_t> versions;  // for each of Job::sets; 0 if it is absent
  PSET_FIELDS(slot, epoch, digest, versions)
};

struct ProposedEdit {
  enum class Kind : uint8_t { kSwap, kCreate, kDelete };
  Kind kind = Kind::kSwap;
  uint32_t set = 0;
  uint64_t version = 0;  // its condition
  uint32_t rank = 0;
  uint32_t outgoing = 0;
  std::vector<uint32_t> incoming;
  PSET_FIELDS(kind, set, version, rank, outgoing, incoming)
};

// A change, written down before it is first published.
struct Proposal {
  uint64_t id = 0;
  Nanos time{};
  uint64_t epoch = 0;                  // of the view that it was made from
  std::optional<uint32_t> occurrence;  // none for load
  std::vector<ProposedEdit> edits;
  PSET_FIELDS(id, time, epoch, occurrence, edits)
};

enum class FaultKind : uint8_t {
  kProcessDead,    // `targets` are slots
  kProcessFrozen,  // likewise
  kDaemonDead,
  kDaemonFrozen,
  kNotJoined,
  kCut,
  kLoss,      // `amount` is in parts per million
  kSlowDisk,  // `amount` is in nanoseconds
  kFullDisk,
  kBusyCores,
  kProbesDropped  // and with them every new connection to the daemon
};

// Something wrong for a while. It was surely in force from `sure_from` until `sure_until`, and
// surely not before `from` or after `until`. It is recorded when it begins, and again when it ends.
struct Fault {
  uint64_t id = 0;
  FaultKind kind = FaultKind::kProcessDead;
  std::vector<uint32_t> targets;
  std::vector<uint32_t> others;  // a cut's other side; empty means everyone else
  Direction direction = Direction::kBoth;
  int64_t amount = 0;
  Nanos from{};
  Nanos sure_from{};
  Nanos sure_until = kForever;
  Nanos until = kForever;
  Nanos burst{};  // with kLoss: for so long each lost packet silences its path
  PSET_FIELDS(id, kind, targets, others, direction, amount, from, sure_from, sure_until, until,
              burst)
};

// An occurrence has hit some of its victims, or its `for_s` is over for some.
struct Strike {
  uint32_t occurrence = 0;
  Action action = Action::kHeal;
  bool relief = false;
  Nanos began{};  // nothing had been done before
  Nanos time{};   // the last victim was hit
  std::vector<uint32_t> victims;
  Nanos held{};        // how long the round or meeting that it struck in was kept from ending
  bool wiped = false;  // a restart, on empty disks
  PSET_FIELDS(occurrence, action, relief, began, time, victims, held, wiped)
};

// A look at one daemon's status.
struct Sample {
  Nanos time{};
  uint64_t commit = 0;
  uint64_t term = 0;  // 0 if it knows no coordinator
  PSET_FIELDS(time, commit, term)
};

// What a daemon cost from the start on, or during the storm `occurrence`.
struct Usage {
  uint32_t node = 0;
  std::optional<uint32_t> occurrence;
  Nanos span{};
  Nanos cpu{};
  uint64_t memory_kib = 0;
  uint32_t peers = 0;
  uint64_t messages = 0;
  uint64_t retransmissions = 0;
  PSET_FIELDS(node, occurrence, span, cpu, memory_kib, peers, messages, retransmissions)
};

// One RepairStages of the job's log. Several machines may record the same repair.
struct LoggedRepair {
  uint64_t epoch = 0;
  std::vector<Nanos> stages;
  std::optional<uint32_t> slowest;  // a seat
  PSET_FIELDS(epoch, stages, slowest)
};

// A daemon or a host ended although nobody had killed it.
struct Crash {
  uint32_t node = 0;
  Nanos time{};
  std::string what;
  PSET_FIELDS(node, time, what)
};

struct History {
  Job job;
  std::vector<Call> calls;
  std::vector<SetSeen> sets;
  std::vector<ViewSeen> views;
  std::vector<Proposal> proposals;
  std::vector<Fault> faults;
  std::vector<Strike> strikes;
  std::vector<Sample> samples;
  std::vector<Usage> usages;
  std::vector<Crash> crashes;
  std::vector<LoggedRepair> repairs;

  template <class Self>
  static auto lists(Self& self) {
    return std::tie(self.faults, self.strikes, self.samples, self.usages, self.crashes,
                    self.repairs, self.proposals, self.sets, self.views, self.calls);
  }
  template <class Record>
  void add(Record record) {
    if constexpr (std::is_same_v<Record, Job>) {
      job = std::move(record);
    } else {
      std::get<std::vector<Record>&>(lists(*this)).push_back(std::move(record));
    }
  }
  template <class Visit>
  void for_each(Visit visit) const {
    visit(job);
    std::apply([&](const auto&... list) { (std::ranges::for_each(list, visit), ...); },
               lists(*this));
  }

  PSET_FIELDS(job, sets, views, proposals, faults, strikes, samples, usages, crashes, calls,
              repairs)

  // After the last add(): sorts calls by their end and strikes and samples by time, and keeps each
  // fault's last record. Fails if a record names a slot, node or set that the job lacks.
  [[nodiscard]] Result<> arrange();
};

}  // namespace pset::drill
