#include "storage/log_keeper.hpp"

#include <unistd.h>

namespace pset {
namespace {

constexpr size_t kBlocksInAScrub = 8;

bool is_same_log(const StoredLog* known, const StoredLog& found) {
  const Index last = known != nullptr ? known->state().last : Index();
  return found.state().last == last && (last == Index() || found.end().salt == known->end().salt);
}

}  // namespace

Result<std::unique_ptr<LogKeeper>> LogKeeper::open(DurableLog::Options options,
                                                   ClaimDirectory claim) {
  std::unique_ptr<LogKeeper> keeper(new LogKeeper(std::move(options), std::move(claim)));
  auto log = keeper->claim_().and_then([&] { return DurableLog::open(keeper->options_); });
  if (log) {
    keeper->chore_.settlement.note = (*log)->repair_note();
    keeper->log_ = std::move(*log);
    return keeper;
  }
  keeper->chore_.settlement.failure = log.error();
  auto found = DurableLog::find(keeper->options_);
  if (!found && found.error().status != PSET_NOT_FOUND) return tl::unexpected(found.error());
  if (found) keeper->unopened_ = std::move(*found);
  return keeper;
}

Recovered LogKeeper::state() const { return stored() != nullptr ? stored()->state() : Recovered(); }

// ---- Reading ----

void LogKeeper::stop_waiting() {
  waits_ = false;
  if (stored() == nullptr) return;
  stored()->file().stop_waiting();
  if (stored()->archive()) stored()->archive()->file().stop_waiting();
}

template <class T>
Result<T> LogKeeper::defer_failure(Result<T> read, FileWindow& file) {
  if (read || waits_ || read.error().status == PSET_NOT_FOUND) return read;
  if (read.error().status == PSET_PENDING) {
    missed_ = {&file, file.missed()};
  } else {
    spoiled_ = read.error().message;
  }
  return fail(PSET_PENDING, "it is not in memory yet");
}

Result<EntryPointer> LogKeeper::read(Index index) {
  PSET_ASSERT(stored() != nullptr);
  return defer_failure(stored()->read(index), stored()->file());
}

Result<IndexedEntry> LogKeeper::read_archive(Index after) {
  if (stored() == nullptr || !stored()->archive()) return LogReader::read_archive(after);
  return defer_failure(stored()->read_archive(after), stored()->archive()->file());
}

Result<SnapshotPart> LogKeeper::read_snapshot(uint32_t part) {
  if (stored() == nullptr) return LogReader::read_snapshot(part);
  return defer_failure(stored()->read_snapshot(part), stored()->file());
}

// ---- Chores ----

void LogKeeper::prepare() {
  chore_.fetch = std::exchange(missed_, std::nullopt);
  chore_.spoiled = std::exchange(spoiled_, std::nullopt);
}

void LogKeeper::write(const Write& write) {
  discarded_.clear();
  // A retry must not write to a file that has moved away, and may be another daemon's by now.
  if (failing_ || chore_.fetch || chore_.spoiled) inspect();
  if (chore_.settlement.failure) return;
  const Result<> written = (log_ ? Result<>() : reopen()).and_then([&] {
    return store(log_ ? *log_ : *chore_.opened, write);
  });
  chore_.wrote = written.has_value();
  if (!written) chore_.settlement.failure = written.error();
}

Result<> LogKeeper::store(DurableLog& log, const Write& write) {
  if (write.archive) {
    // These go by the files' names, which must lead to the open files.
    Result<> added = secure(log).and_then([&] { return log.add_to_archive(*write.archive); });
    if (!added) return added;
  }
  if (write.snapshot) return secure(log).and_then([&] { return rebase(log, write); });
  log.prepare(write);
  return log.sync().and_then([&] { return secure(log); }).map([&] { chore_.appended = true; });
}

// After a failure the old file is still open, and the next chore puts it back.
Result<> LogKeeper::rebase(DurableLog& log, const Write& write) {
  if (Result<> renamed = log.rebase(write); !renamed) {
    return renamed.error().status == PSET_CONFLICT ? lose(renamed.error().message) : renamed;
  }
  return DurableLog::open(options_).and_then([&](std::unique_ptr<DurableLog> fresh) -> Result<> {
    const Recovered& state = fresh->stored().state();
    if (state.base != write.archive->through ||
        state.last.value != write.first.previous().value + write.entries.size()) {
      return fail(PSET_SYSTEM_ERROR, "the log in {} was changed while it was being compacted",
                  options_.dir.string());
    }
    chore_.opened = std::move(fresh);
    return {};
  });
}

void LogKeeper::inspect() {
  discarded_.clear();
  Result<> sound = chore_.spoiled ? lose(*chore_.spoiled) : Result<>();
  if (sound && log_) sound = secure(*log_);
  if (sound && chore_.fetch) {
    const auto& [file, range] = *chore_.fetch;
    sound = file->fetch(range).map([&](bool cached) { chore_.uncached = !cached; });
  }
  if (!sound) chore_.settlement.failure = sound.error();
}

// A read that fails or falls short shows nothing here.
void LogKeeper::scrub() {
  if (!log_ || chore_.opened || chore_.settlement.failure || !stored()->archive()) return;
  StoredArchive& archive = stored()->archive().value();
  const std::vector<log_format::BlockEnd>& blocks = archive.blocks();
  for (size_t done = 0; done < std::min(kBlocksInAScrub, blocks.size()); ++done) {
    const size_t block = scrubbed_++ % blocks.size();
    const uint64_t start = block == 0 ? 0 : blocks[block - 1].offset;
    std::string bytes(blocks[block].offset - start, '\0');
    const ssize_t count =
        ::pread(archive.file().descriptor().get(), bytes.data(), bytes.size(), start);
    if (count == std::ssize(bytes) &&
        !log_format::parse_block({stored()->end().salt, start}, bytes)) {
      chore_.damage = fmt::format("the archive's block at byte {} is damaged", start);
    }
  }
}

Result<> LogKeeper::reopen() {
  if (Result<> claimed = claim_(); !claimed) return claimed;
  if (must_set_aside_) {
    if (Result<> moved = DurableLog::set_aside(options_.dir); !moved) return moved;
    must_set_aside_ = false;
  }
  return DurableLog::open(options_).and_then([&](std::unique_ptr<DurableLog> log) {
    if (!is_same_log(unopened_.get(), log->stored())) return lose("it was replaced");
    chore_.opened = std::move(log);
    return Result<>();
  });
}

Result<> LogKeeper::secure(DurableLog& log) {
  const Result<bool> intact = log.is_intact();
  if (!intact) return tl::unexpected(intact.error());
  if (!*intact) return lose("it was cut short or overwritten");
  if (log.is_in_place()) return {};
  return claim_().and_then([&] { return log.put_back(); }).map([&] {
    chore_.settlement.note = fmt::format(
        "the log in {} was removed, renamed or replaced; put it back from the open file",
        options_.dir.string());
  });
}

Result<> LogKeeper::lose(std::string_view cause) {
  chore_.settlement.lost = must_set_aside_ = true;
  return fail(PSET_SYSTEM_ERROR, "the log in {} must be filled anew: {}", options_.dir.string(),
              cause);
}

LogKeeper::Settlement LogKeeper::settle() {
  Chore chore = std::exchange(chore_, {});
  if (chore.uncached) chore.fetch->file->do_without_cache();
  if (chore.opened) {
    if (chore.settlement.note.empty()) chore.settlement.note = chore.opened->repair_note();
    discarded_.emplace_back(std::exchange(log_, std::move(chore.opened)));
    discarded_.emplace_back(std::move(unopened_));
    missed_.reset();
    if (!waits_) stop_waiting();
  }
  if (chore.damage) spoiled_ = std::move(chore.damage);
  if (chore.appended) log_->finish();
  if (chore.settlement.lost) {
    discarded_.emplace_back(std::move(log_));
    discarded_.emplace_back(std::move(unopened_));
    missed_.reset();
    spoiled_.reset();
  }
  failing_ = chore.settlement.failure || (failing_ && !chore.wrote);
  return std::move(chore.settlement);
}

}  // namespace pset
