// A naive twin of the directory, in plain lists that keep every version. It checks each committed
// change against the repair rules, and is the truth against which processes' answers are checked.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "directory/view.hpp"

namespace pset::sim {

class SetModel {
 public:
  using List = std::vector<uint32_t>;
  struct Meeting {
    Epoch epoch;
    int64_t value = PSET_NO_VALUE;
    int64_t kept = PSET_NO_VALUE;  // what it must give if no member had a value
  };
  struct SetVersion {
    Version number;
    List members;
    Epoch made;
    Epoch gone{UINT64_MAX};  // the first epoch without it
    pset_repair repair = PSET_REPAIR_REPLACE;
    std::vector<std::string> parents;
    std::vector<Meeting> meetings;
    int64_t last_commit = INT64_MIN;
  };

  struct Fate {
    pset_status status = PSET_OK;
    Epoch epoch;
  };

  void apply(const Change& change);

  [[nodiscard]] Epoch epoch() const { return epoch_; }
  [[nodiscard]] bool ended() const { return ended_; }
  [[nodiscard]] bool live(ProcessId process) const { return live_.contains(process); }
  // The live processes, and their seats.
  [[nodiscard]] const std::map<ProcessId, NodeId>& processes() const { return live_; }
  // Null if the log shows no outcome of the request.
  [[nodiscard]] const Fate* fate(RequestId request) const;
  // Fails the simulation if that version was never committed.
  [[nodiscard]] const SetVersion& committed(const SetName& set) const;
  [[nodiscard]] bool was_skipped(const SetName& set) const;
  // Null if there is no such set now.
  [[nodiscard]] const SetVersion* current(const std::string& name) const;
  [[nodiscard]] Version last_version(const std::string& name) const;
  // Every value that has been agreed or committed on that name, in order.
  [[nodiscard]] std::span<const int64_t> values(const std::string& name) const;

  // Each fails the simulation unless what it is given is exactly what was committed.
  void check(const Set& set) const;
  void check(const View& view) const;

 private:
  void attach(const Attached& attached);
  void change_set(const SetChange& change, bool repair);
  void meet(const Met& met);
  void keep(const Keep& kept);
  void settle(RequestId request, pset_status status);
  void check_whole(const std::string& name, const SetVersion& set) const;

  Epoch epoch_;
  Version skipped_;  // new versions must be above it
  std::optional<Epoch> skipped_at_;
  bool ended_ = false;
  std::map<std::string, std::vector<SetVersion>> sets_;
  std::map<std::string, std::vector<int64_t>> values_;
  std::map<ProcessId, NodeId> live_;
  std::set<ProcessId> ever_attached_;
  std::map<RequestId, Fate> fates_;
};

}  // namespace pset::sim
