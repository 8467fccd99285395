#include "client/last_entries.hpp"

#include "storage/stored_log.hpp"

namespace pset {
namespace {

// Another job may have taken the directory, and a forced recovery may have lost commits.
bool has_followed(const Session& session, StoredLog& log) {
  const Result<IndexedEntry> first = log.recall(Index());
  if (!first || !first->entry->genesis || first->entry->genesis->job != session.job) return false;
  const Result<IndexedEntry> last = log.recall(session.replica.index().previous());
  if (!last || last->entry->term != session.mark.term) return false;
  // If compaction has dropped that entry, this is a later one.
  return last->index != session.replica.index() || last->entry->time == session.mark.time;
}

void note_attached(const Entry& entry, MemberInfos& attached) {
  const Batch batch = decode<Batch>(entry.batch).value_or(Batch());
  for (const Change& change : batch.changes) {
    for (const Attached& row : change.attached.rows()) {
      pset_member_info& info =
          attached[row.process] = {row.node.value, row.label.launch, row.label.rank};
      row.contact.copy(info.contact, PSET_MAX_CONTACT);
    }
  }
}

}  // namespace

void read_last_entries(const std::filesystem::path& directory, Client& client,
                       MemberInfos& attached) {
  const Session& session = client.session();
  const Result<std::unique_ptr<StoredLog>> log = StoredLog::open_read_only(directory);
  if (!log || !has_followed(session, **log)) return;
  while (!session.closed) {
    const Result<IndexedEntry> next = (*log)->recall(session.replica.index());
    if (!next || next->index > (*log)->state().commit) return;
    const Entry& entry = *next->entry;
    note_attached(entry, attached);
    client.apply({next->index, entry.batch, {entry.term, entry.time}});
  }
}

}  // namespace pset
