#include "desk/news.hpp"

#include <algorithm>

namespace pset {
namespace {

// Fewer than this cost processes less to read than the daemon to take out.
constexpr size_t kManyEnlisted = 64;

// The first fields of a Change. Those that processes get whole stay encoded.
struct Abridged {
  Unread<std::optional<Layout>> layout;
  Unread<Attachments> attached;
  std::vector<std::string> departed;
  std::vector<std::string> sets;
  std::vector<std::string> met;
  std::vector<std::string> outcomes;
  std::optional<std::string> end;
  Unread<std::optional<Hold>> hold;
  Unread<std::optional<Drain>> drain;
  ProcessId author;
  Unread<std::vector<Enlisted>> enlisted;
  std::optional<std::string> kept;
  PSET_FIELDS(layout, attached, departed, sets, met, outcomes, end, hold, drain, author, enlisted,
              kept)

  [[nodiscard]] bool empty() const {
    return attached.value.empty() && departed.empty() && sets.empty() && met.empty() &&
           outcomes.empty() && !end && !kept;
  }
};

struct AbridgedBatch {
  std::vector<Abridged> changes;
  PSET_FIELDS(changes)
};

bool is_bulky(const Change& change) {
  return change.layout || !change.attached.empty() || change.enlisted.size() >= kManyEnlisted;
}

}  // namespace

EntryMark mark_of(const Entry& entry) { return {entry.term, entry.time}; }

// At start-up nearly all of the log is other nodes' attachments, which no process needs to read.
News to_news(const Node& node, Index index, const Entry& entry, const Batch& batch) {
  // An Abridged change has no field for a skip, which is rare.
  const auto skips = [](const Change& change) { return change.skip.has_value(); };
  if (std::ranges::none_of(batch.changes, is_bulky) || std::ranges::any_of(batch.changes, skips))
    return {index, entry.batch, mark_of(entry)};
  Result<AbridgedBatch> abridged = decode<AbridgedBatch>(entry.batch);
  PSET_ASSERT(abridged && abridged->changes.size() == batch.changes.size());
  const auto is_own = [&](NodeId seat) { return node.is_own(seat); };
  for (size_t position = 0; position < batch.changes.size(); ++position) {
    for (const Attached& row : batch.changes[position].attached.rows_on(is_own)) {
      abridged->changes[position].attached.value.push_back(row);
    }
  }
  std::erase_if(abridged->changes, [](const Abridged& change) { return change.empty(); });
  return {index, encode(*abridged), mark_of(entry)};
}

}  // namespace pset
