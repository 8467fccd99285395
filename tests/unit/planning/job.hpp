// A job with no network: a planner, a log of encoded batches, and a replica that applies them.
#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "planning/planner.hpp"

namespace pset::test {

using namespace std::chrono_literals;
using Ids = std::vector<uint32_t>;

// Rank r, and so process r + 1, attaches on node r unless a test says otherwise.
class Job {
 public:
  explicit Job(std::string_view layout_toml);
  // With ranks 0 to count - 1 attached.
  Job(std::string_view layout_toml, uint32_t count);

  // Submits a request under a new id, and plans nothing.
  using Action = decltype(Request::action);
  Request send(Action action, uint32_t author = 0, uint32_t node = 0);
  // Sends a request, settles, and gives its outcome.
  Outcome ask(Action action, uint32_t author = 0, uint32_t node = 0);
  Outcome publish(std::vector<Edit> edits) { return ask(Publish{std::move(edits)}); }
  // The id that it gets.
  uint32_t attach(const Attach& attach, uint32_t node);
  uint32_t attach_rank(uint32_t rank) { return attach({.label = {0, rank}}, rank); }
  // In one epoch.
  void kill(const Ids& ids, Cause cause = Cause::kCrashed);
  void arrive(const SetName& set, uint64_t meeting, const Ids& ids, int64_t value = PSET_NO_VALUE);

  // Plans and commits one batch. False if it was empty.
  bool step(uint32_t epochs = kMaxEpochsPerBatch);
  // Plans for as long as the planner's deadline says to.
  void settle();
  void pass(Duration time);
  // A new term, whose coordinator knows only the log.
  void elect();

  [[nodiscard]] const View& view() const { return directory.view(); }
  [[nodiscard]] SetName current(const std::string& name) const;
  // Such as "ocean@2: 1 0 3 4".
  [[nodiscard]] std::string show(const std::string& name) const;
  [[nodiscard]] Result<SetPointer> history(const SetName& set);
  [[nodiscard]] Batch batch(Index index) const;
  [[nodiscard]] Index applied() const { return Index(log.size()); }
  [[nodiscard]] Duration wall_time() const { return now.time_since_epoch() + wall_offset; }

  Directory directory;
  std::optional<Planner> planner;
  Time now = Time(1h);
  Duration wall_offset = 500'000h;
  Bitmap late;
  std::vector<std::string> log;
  std::multimap<RequestId, Outcome> outcomes;
  std::map<RequestId, uint32_t> attached;
  std::vector<Met> met;
  size_t entries_read = 0;
  std::function<void(const Change&)> after_each_change;

 private:
  void commit(const Batch& planned);

  std::vector<Duration> times_;
  RequestId last_request_;
};

Ids ids_of(const Set& set);
Edit create(std::string name, const Ids& members, pset_repair repair = PSET_REPAIR_REPLACE);
Edit edit(EditKind kind, SetName set, const Ids& members = {}, uint32_t rank = 0);
Edit combine(EditKind kind, std::string name, std::vector<SetName> parents);
inline SetName at(std::string name, uint64_t version) {
  return {std::move(name), Version(version)};
}

MATCHER(IsOk, "") {
  *result_listener << arg.message;
  return arg.status == PSET_OK;
}
MATCHER_P2(IsRefused, status, words, "") {
  *result_listener << "status " << arg.status << ": " << arg.message;
  return arg.status == status && arg.message.find(words) != std::string::npos;
}

// Processes 1-4 are in ocean and 4-6 in ice; the first spare is 7.
constexpr std::string_view kCoupled = R"(
  set = [{name = "ocean", ranks = "0-3"}, {name = "ice", ranks = "3-5"},
         {name = "coupled", union = ["ocean", "ice"]}])";

}  // namespace pset::test
