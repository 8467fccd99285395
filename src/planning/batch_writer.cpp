#include "planning/batch_writer.hpp"

#include "planning/merge_change.hpp"

namespace pset {
namespace {

constexpr size_t kFullBytes = 60 << 10;
// Each round costs every daemon a sync, and one holds 20,000 requests to attach.
constexpr size_t kFullAttachBytes = 240 << 10;
constexpr size_t kLeastSpliceBytes = 6;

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
  merge(batch_.changes.back(), std::move(part));
}

}  // namespace pset
