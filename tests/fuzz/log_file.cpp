// Whatever happens to a log's bytes, opening it gives a state that the log once had, or refuses.
#include "fuzz/dice.hpp"
#include "fuzz/spoil.hpp"
#include "storage/durable_log.hpp"
#include "support/scratch.hpp"

using namespace pset;

namespace {

using Contents = std::vector<std::string>;

Contents contents(StoredLog& log) {
  Contents entries;
  for (Index index(1); index <= log.state().last; index = index.next()) {
    entries.push_back(encode(*log.read(index).value()));
  }
  return entries;
}

// Returns each state that the log passed through.
std::vector<Contents> fill(DurableLog& log, Dice& dice) {
  std::vector<Contents> history(1);
  for (unsigned records = dice.roll(8); records > 0; --records) {
    const uint64_t last = log.stored().state().last.value;
    Write write{.readable = true, .first = Index(last + 1 - dice.roll(last + 1))};
    for (unsigned entries = dice.roll(4); entries > 0; --entries) {
      write.entries.push_back(
          std::make_shared<Entry>(dice.variation_of(Entry{}).value_or(Entry{})));
    }
    PSET_ASSERT(log.append(write));
    history.push_back(contents(log.stored()));
  }
  return history;
}

}  // namespace

PSET_FUZZER(bytes) {
  static const Scratch dir("/dev/shm");
  for (const char* name : {"log", "log.damaged.1"}) std::filesystem::remove(dir.path() / name);

  Dice dice(bytes);
  const DurableLog::Options options{.dir = dir.path(), .salt = 1, .makes_room = dice.roll(2) == 1};
  const std::vector<Contents> history = fill(*DurableLog::open(options).value(), dice);
  // The edits are aimed at the records and the start of the room, not lost in the rest of it.
  const std::string file = dir.read("log");
  const size_t aim = std::min(file.size(), file.find_last_not_of(log_format::kRoomByte) + 64);
  dir.write("log", spoil(file.substr(0, aim), dice) + file.substr(aim));
  const auto log = DurableLog::open(options);
  if (!log) {
    PSET_ASSERT(log.error().message.find("format version") != std::string::npos);
    return;
  }
  PSET_ASSERT(std::ranges::count(history, contents((*log)->stored())) > 0);
  const std::string& note = (*log)->repair_note();
  PSET_ASSERT(note.empty() || note.starts_with("mended") || !(*log)->stored().state().readable);
  PSET_ASSERT(StoredLog::open_read_only(dir.path()).value()->damage().empty());
}
