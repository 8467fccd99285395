#include "planning/batch_writer.hpp"

#include <algorithm>

#include "base/lists.hpp"

namespace pset {
namespace {

constexpr size_t kFullBytes = 60 << 10;
// Each round costs every daemon a sync, and one holds 20,000 requests to attach.
constexpr size_t kFullAttachBytes = 240 << 10;
constexpr size_t kLeastSpliceBytes = 6;

void merge_departed(std::vector<Departed>& groups, const Departed& departed) {
  auto group = std::ranges::find(groups, departed.cause, &Departed::cause);
  if (group == groups.end()) group = groups.insert(group, {{}, departed.cause});
  for_each_number(departed.processes, [&](uint32_t id) { append(group->processes, id); });
}

template <class Value>
void merge_shared(std::vector<Shared<Value>>& groups, const std::vector<Shared<Value>>& more) {
  for (const auto& [value, processes] : more) {
    if (groups.empty() || groups.back().value != value) groups.push_back({value});
    for_each_number(processes, [&](uint32_t id) { append(groups.back().processes, id); });
  }
}

bool is_refusal(const Change& change) {
  return !change.outcomes.empty() && change.outcomes.back().status != PSET_OK &&
         change.sets.empty();
}

// Encoded, or else enough to fill a batch: a huge repair would take long to measure.
size_t size_of(const Change& part) {
  size_t splices = 0;
  for (const SetChange& set : part.sets) splices += set.splices.size();
  return splices * kLeastSpliceBytes >= kFullBytes ? kFullBytes : encode(part).size();
}

void merge(Change& change, Change& part) {
  change.attached.append(part.attached);
  for (const Departed& departed : part.departed) merge_departed(change.departed, departed);
  merge_shared(change.boots, part.boots);
  merge_shared(change.families, part.families);
  move_onto(change.enlisted, part.enlisted);
  move_onto(change.sets, part.sets);
  move_onto(change.met, part.met);
  move_onto(change.outcomes, part.outcomes);
  if (part.end) change.end = std::move(part.end);
  if (part.status) change.status = std::move(part.status);
  if (part.hold) change.hold = part.hold;
  if (part.drain) change.drain = part.drain;
  if (part.kept) change.kept = std::move(part.kept);
  if (part.in_memory) change.in_memory = std::move(part.in_memory);
  if (part.note) change.note = std::move(part.note);
  if (part.input) change.input = part.input;
  move_onto(change.released, part.released);
  for_each_number(part.latecomers, [&](uint32_t id) { append(change.latecomers, id); });
  move_onto(change.slots, part.slots);
  move_onto(change.keepers, part.keepers);
  if (part.origin) change.origin = part.origin;
  if (part.values_stay) change.values_stay = part.values_stay;
  move_onto(change.emptied, part.emptied);
  if (part.disbanded) change.disbanded = part.disbanded;
  if (part.surrendered) change.surrendered = part.surrendered;
  if (part.author != ProcessId()) change.author = part.author;
}

}  // namespace

bool BatchWriter::full() const { return bytes_ >= kFullBytes || attach_bytes_ >= kFullAttachBytes; }

void BatchWriter::add(Change part) {
  const Result<> applied = ahead_.apply(index_, wall_time_, part);
  PSET_ASSERT(applied.has_value());
  attach_bytes_ += part.attached.bytes();
  // Departures merge into runs, and must not crowd out the attaches that fill their ranks.
  if (part.attached.empty() && part.departed.empty()) bytes_ += size_of(part);
  // In a flood most requests are refused, and every daemon and process pays for each change.
  const bool follows_refusal =
      is_refusal(part) && !batch_.changes.empty() && is_refusal(batch_.changes.back());
  if (!open_ && !follows_refusal) batch_.changes.emplace_back();
  open_ = true;
  merge(batch_.changes.back(), part);
}

}  // namespace pset
