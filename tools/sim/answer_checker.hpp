// Checks every answer that one process is given against the promises.
#pragma once

#include "client/calls.hpp"
#include "sim/cluster.hpp"

namespace pset::sim {

// A call, and the state of the world when it began.
struct Question {
  Call call;
  ProcessId asker;   // the id that it had then
  Time asked;        // true time
  Time asked_local;  // by the machine's clock
  Epoch committed;
  SetName changed;           // the last that a check had said to have a successor
  SetName left_alone;        // the last of which a check had said that it is out of touch
  size_t values = 0;         // that a commit's name had had
  bool retry = false;        // of a publish whose fate was unknown, or of an open commit
  bool interrupted = false;  // the process was frozen meanwhile
};

class AnswerChecker {
 public:
  AnswerChecker(Cluster& cluster, Machine machine) : cluster_(cluster), machine_(machine) {}

  [[nodiscard]] Question ask(ProcessId self, const Call& call);
  void check(ProcessId self, const Question& question, const Answer& answer);
  void told_changed(const SetName& set) { changed_ = set; }
  void told_out_of_touch(const SetName& set) { left_alone_ = set; }
  // The epoch of the newest view given.
  [[nodiscard]] Epoch epoch() const { return view_ ? view_->epoch() : Epoch(); }

 private:
  void check_successor(const Question& question, const Answer& answer) const;
  void check_marks(const Answer& answer);
  void check_minority(const Question& question, const Answer& answer) const;
  void check_publish(const Submission& submission, const Answer& answer);
  void check_failed(RequestId request, pset_status said) const;
  void check_commit(const Keep& keep, const Question& question, pset_status said);
  void check_lookup(const SetName& set, const Answer& answer) const;
  void check_met(ProcessId self, const Answer& answer);
  void check_superseded(ProcessId self, const SetName& set);
  [[nodiscard]] Version mark(const std::string& name) const;

  Cluster& cluster_;
  const SetModel& truth_ = cluster_.sets();
  Machine machine_;
  ViewPointer view_;
  SetName changed_;
  SetName left_alone_;
  std::map<SetName, int64_t> standing_;  // the values of arrivals whose calls gave up
  std::set<std::pair<SetName, int64_t>> commits_in_doubt_;
  std::map<std::pair<SetName, int64_t>, int> open_commits_;  // how many calls await an answer
  std::map<std::string, Version> looked_up_;
  std::map<SetName, uint64_t> collected_;    // the last meeting of each version
  std::set<SetName> waived_;                 // it asked for a newer version instead
  std::map<RequestId, pset_status> failed_;  // publishes of which the log had nothing yet
};

}  // namespace pset::sim
