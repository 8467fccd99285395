// No snapshot that decodes can crash the node that starts with it and becomes the coordinator, or
// its next compaction.
#include "base/hash.hpp"
#include "fuzz/dice.hpp"
#include "support/small_job.hpp"

using namespace pset;

namespace {

// The log of a job in which some ranks have attached, crashed and been replaced.
class StoredJob : public LogReader {
 public:
  StoredJob() {
    SmallJob job(1);
    const auto run = [&] {
      for (int turns = 0; turns < 50; ++turns) job.turn(std::chrono::milliseconds(20));
    };
    for (uint32_t rank = 0; rank < 8; ++rank) {
      run();
      job.node(0).submit(job.now(), {.id = RequestId(rank + 1),
                                     .base = job.node(0).applied(),
                                     .action = Attach{{0, rank}, "contact"}});
      if (rank > 3) job.node(0).report(job.now(), {ProcessId(rank - 3)});
    }
    run();
    while (const auto entry = job.node(0).entry(Index(entries.size() + 1)))
      entries.push_back(*entry);
  }

  Result<EntryPointer> read(Index index) override { return entries.at(index.value - 1); }
  Result<SnapshotPart> read_snapshot(uint32_t part) override { return parts.at(part); }

  std::vector<EntryPointer> entries;
  SnapshotParts parts;
};

// Edits that keep the length keep most of the nesting too.
void spoil(std::string& bytes, Dice& dice) {
  for (unsigned edits = dice.roll(4); edits > 0; --edits) {
    bytes[(dice.roll() << 8 | dice.roll()) % bytes.size()] = static_cast<char>(dice.roll());
  }
}

}  // namespace

PSET_FUZZER(bytes) {
  static StoredJob job;
  Dice dice(bytes);
  const Index last(job.entries.size());
  const Index base(2 + dice.roll(last.value - 2));
  Snapshot snapshot = *join(compact(job, {Index(), base, last, 100})->snapshot).value();
  spoil(snapshot.state, dice);
  std::string whole = encode(snapshot);
  spoil(whole, dice);
  job.parts = {{base, hash_bytes(whole), 0, 1, whole}};

  std::ignore = compact(job, {base, last, last, 100});
  const Host self = job.entries.front()->roster->added.front().host;
  const Term term = job.entries.back()->term;
  Node node({self, {self}, Incarnation(2)}, {term, true, last, last, base}, job, Time());
  for (Time now; now < Time(std::chrono::seconds(3)); now += std::chrono::milliseconds(50)) {
    const Effects effects = node.flush(now);
    if (effects.stop) break;
    if (effects.write) node.write_finished(now);
    if (dice.roll(8) == 1) node.report(now, {ProcessId(dice.roll(10))});
    if (dice.roll(8) == 1) {
      node.submit(now, {.id = RequestId(100 + dice.roll()),
                        .base = node.applied(),
                        .action = Attach{{0, dice.roll(10)}}});
    }
    std::ignore = node.history({"c", Version(dice.roll(8))});
  }
}
