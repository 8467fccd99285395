// Whatever happens to the bytes of a compacted log and its archive, each read gives what was
// written or fails, and a log that has lost its base is empty and not readable.
#include "fuzz/dice.hpp"
#include "fuzz/spoil.hpp"
#include "storage/log_keeper.hpp"
#include "support/scratch.hpp"

using namespace pset;

namespace {

EntryPointer entry_at(Index index) {
  return std::make_shared<Entry>(
      Entry{.committed = index, .batch = std::string(index.value % 7 * 900, 'a')});
}

bool is_archived(Index index) { return index.value % 3 == 1; }

void fill(LogKeeper& log, Dice& dice) {
  for (unsigned writes = 2 + dice.roll(6); writes > 0; --writes) {
    const Recovered state = log.state();
    Write write{.readable = true, .first = state.last.next()};
    if (const unsigned gain = dice.roll(12); gain > 0) {
      Stretch stretch{state.base, Index(state.base.value + gain)};
      for (Index index = stretch.after.next(); index <= stretch.through; index = index.next()) {
        if (is_archived(index)) stretch.entries.push_back({index, entry_at(index)});
      }
      write.archive = std::make_shared<Stretch>(stretch);
      if (dice.roll(4) != 3) {
        write.snapshot =
            std::make_shared<SnapshotParts>(SnapshotParts{{stretch.through, 0, 0, 1, "state"}});
        write.first = std::max(write.first, stretch.through.next());
      }
    }
    for (unsigned count = dice.roll(6); count > 0; --count) {
      write.entries.push_back(entry_at(Index(write.first.value + write.entries.size())));
    }
    log.prepare();
    log.write(write);
    PSET_ASSERT(!log.settle().failure);
  }
}

void check_contents(StoredLog& log) {
  const Recovered state = log.state();
  if (state.base != Index()) PSET_ASSERT(log.read_snapshot(0).value().index == state.base);
  for (Index index(1); index <= state.last; index = index.next()) {
    if (index <= state.base && !is_archived(index)) continue;
    const Result<IndexedEntry> found = log.recall(index.previous());
    PSET_ASSERT(found ? encode(*found) == encode(IndexedEntry{index, entry_at(index)})
                      : index <= state.base && found.error().status == PSET_SYSTEM_ERROR);
  }
}

}  // namespace

PSET_FUZZER(bytes) {
  const Scratch dir("/dev/shm");
  Dice dice(bytes);
  const DurableLog::Options options{.dir = dir.path(), .salt = 1};
  const auto keeper = LogKeeper::open(options, [] { return Result<>(); }).value();
  std::ignore = keeper->settle();
  fill(*keeper, dice);
  const char* name = dice.roll(2) == 0 ? "log" : "archive";
  dir.write(name, spoil(dir.read(name), dice));

  const auto log = DurableLog::open(options);
  if (!log) {
    PSET_ASSERT(log.error().message.find("format version") != std::string::npos);
    return;
  }
  check_contents((*log)->stored());
  const Recovered state = (*log)->stored().state();
  PSET_ASSERT(state.base == keeper->state().base || (state.last == Index() && !state.readable));
  PSET_ASSERT(StoredLog::open_read_only(dir.path()).value()->damage().empty());
}
