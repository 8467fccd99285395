// A history, indexed: the versions and views that anyone saw, the processes, and the meetings.
#pragma once

#include <map>
#include <span>
#include <unordered_map>

#include "check/timeline.hpp"

namespace pset::drill {

struct KnownVersion {
  uint64_t epoch = 0;
  uint64_t digest = 0;
  const Runs* members = nullptr;  // null if nobody lived to list them
  bool by_load = false;           // the background load made it

  [[nodiscard]] std::vector<uint32_t> list() const;  // empty if unknown
  // Known, not empty, and with no vacant rank: a meeting on it can be completed.
  [[nodiscard]] bool is_whole() const;
};

// One attachment.
struct Life {
  uint32_t slot = 0;
  Nanos asked{};  // to attach
  Nanos told_evicted = kForever;
  Nanos left = kForever;  // began to rejoin
};

struct Attempts {
  const Proposal* proposal = nullptr;
  const Call* last = nullptr;  // null if none ended

  [[nodiscard]] bool succeeded() const { return last != nullptr && last->ok(); }
  // The product said that it had no effect.
  [[nodiscard]] bool refused() const;
};

// A process that a version lacks and the one before had, with no publish to account for it.
struct Removal {
  uint32_t id = 0;
  uint32_t set = 0;
  uint64_t epoch = 0;
};

struct MeetingName {
  uint32_t set = 0;
  uint64_t version = 0;
  uint32_t number = 0;
  auto operator<=>(const MeetingName&) const = default;
};

// Where two records disagree it keeps the first: the checks compare all of them with it.
class Evidence {
 public:
  // `history` must be arranged, and outlive this.
  explicit Evidence(const History& history);

  const History& history;
  const Job& job;
  Timeline timeline;
  std::vector<std::map<uint64_t, KnownVersion>> versions;  // by set
  std::map<uint64_t, const ViewSeen*> views;               // the listed ones, by epoch
  std::unordered_map<uint32_t, Life> lives;                // by id
  std::map<uint64_t, Attempts> proposals;
  std::vector<Removal> removals;
  std::map<MeetingName, std::vector<const Call*>> meetings;  // the calls that succeeded, in order

  [[nodiscard]] const KnownVersion* find(uint32_t set, uint64_t version) const;
  // One more, unless the next that is known is the first after a skip.
  [[nodiscard]] uint64_t successor(uint32_t set, uint64_t version) const;
  // Whether it lies between the known versions before a skip and those after it.
  [[nodiscard]] bool is_skipped(uint32_t set, uint64_t version) const;
  // The set's newest known version as of `epoch`; 0 if there is none.
  [[nodiscard]] uint64_t version_at(uint32_t set, uint64_t epoch) const;
  // The highest epoch that any process had been given by then.
  [[nodiscard]] uint64_t epoch_by(Nanos time) const;
  // When a process was first given this epoch or a later one; kForever if none was.
  [[nodiscard]] Nanos first_seen(uint64_t epoch) const;
  [[nodiscard]] std::span<const Call> calls_ended_from(Nanos time) const;
  [[nodiscard]] const Life* life(uint32_t id) const;

  // For messages: "ocean@7", and "2.503 s".
  [[nodiscard]] std::string name(uint32_t set, uint64_t version) const;
  [[nodiscard]] std::string when(Nanos time) const;

 private:
  void index_lists();
  void index_calls();
  void find_removals();

  struct Advance {
    Nanos time{};
    uint64_t epoch = 0;
  };
  std::vector<Advance> advances_;
};

}  // namespace pset::drill
