#include "node/audience.hpp"

#include <bit>

#include "directory/holders.hpp"
#include "directory/scope.hpp"

namespace pset {
namespace {

class Audience {
 public:
  Audience(const Directory& before, const View& after)
      : processes_(before.processes()), after_(after) {}

  // False if the change may concern everybody.
  [[nodiscard]] bool add(const Change& change) {
    // Anybody may be waiting for a publish, and a refusal does not say who has asked.
    if (!is_confined(change) || (!change.outcomes.empty() && !change.kept)) return false;
    for (const SetChange& next : change.sets) {
      if (!add_members(next.set.name)) return false;
    }
    for (const Met& met : change.met) {
      if (!add_members(met.set.name)) return false;
    }
    for (const Departed& departed : change.departed)
      for_each_number(departed.processes, [&](uint32_t id) { add(ProcessId(id)); });
    add(change.author);
    if (change.origin) nodes_.set(*change.origin);
    return true;
  }

  [[nodiscard]] const Bitmap& nodes() const { return nodes_; }

 private:
  // A set that has most of the job is not worth a look at its members.
  [[nodiscard]] bool add_members(const std::string& name) {
    const SetPointer set = after_.find(name);
    if (!set || set->members.size() > processes_.live_count() / 2) return false;
    holders_of(set->members).for_each_word_apart({}, [&](WordNumber word, uint64_t ids) {
      while (ids != 0) {
        const std::optional<NodeId> node = add(id_at(word, std::countr_zero(ids)));
        ids &= ids - 1;
        if (node) ids &= ~processes_.live_bits_on(*node, word);
      }
    });
    return true;
  }

  std::optional<NodeId> add(ProcessId process) {
    const std::optional<ProcessRecord> record = processes_.find(process);
    if (!record) return std::nullopt;
    nodes_.set(record->node);
    return record->node;
  }

  const ProcessTable& processes_;
  const View& after_;
  Bitmap nodes_;
};

}  // namespace

std::optional<Bitmap> audience_of(const Batch& batch, const Directory& before, const View& after,
                                  const Roster& roster, const Settings& settings) {
  // A job without relays saves next to nothing.
  const uint32_t voters = roster.voters().count();
  if (voters <= settings.fanout + 1 || batch.changes.empty()) return std::nullopt;
  Audience audience(before, after);
  for (const Change& change : batch.changes) {
    if (!audience.add(change)) return std::nullopt;
  }
  if (audience.nodes().count() > voters / 2) return std::nullopt;
  return audience.nodes();
}

}  // namespace pset
