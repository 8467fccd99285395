// Reads the views and sets that a host's processes are given, and records digests of them. That
// takes time, so it is done once for the host, and only when the host has been quiet for a while.
#pragma once

#include <deque>
#include <set>
#include <unordered_map>

#include "history/journal.hpp"
#include "host/board.hpp"
#include "host/pending.hpp"

namespace pset::drill {

// A view, shared by the host's processes that hold its epoch.
struct Snapshot {
  ViewHandle view;
  uint64_t epoch = 0;
  std::vector<SetHandle> groups;  // as in Job::groups; null until the set exists
};
using SnapshotPointer = std::shared_ptr<const Snapshot>;

class Reader {
 public:
  // A witness reads every view. Others skip some when views come faster than a few a second.
  Reader(Board& board, Journal& journal, uint32_t first_slot, bool witness);

  [[nodiscard]] SnapshotPointer take(ViewHandle view, Nanos time);
  void take(uint32_t set, SetHandle handle, Nanos time);
  void postpone(Nanos time);

  // When read() should be called; kForever if there is nothing to read.
  [[nodiscard]] Nanos deadline() const;
  // Reads a few views. Returns the sets that have a new version since the last call.
  std::vector<uint32_t> read();
  void read_all();

  // As of the last read(); null if the set was never seen.
  [[nodiscard]] const pset_set* newest(uint32_t set) const { return newest_[set].get(); }
  [[nodiscard]] std::optional<uint32_t> set_named(std::string_view name) const;

 private:
  void read_view(const Snapshot& snapshot, std::set<uint32_t>& changed);
  void read_set(uint32_t set, const pset_set* handle);

  Board& board_;
  Journal& journal_;
  uint32_t first_slot_;
  bool witness_;
  std::unordered_map<std::string_view, uint32_t> set_by_name_;

  SnapshotPointer latest_;
  std::deque<SnapshotPointer> unread_views_;
  std::vector<std::pair<uint32_t, SetHandle>> unread_sets_;
  Nanos oldest_unread_ = kForever;
  Nanos quiet_at_{};
  Nanos quiet_time_;

  std::vector<SetHandle> newest_;
  std::set<std::pair<uint32_t, uint64_t>> versions_read_;
  std::vector<uint32_t> members_;
};

}  // namespace pset::drill
