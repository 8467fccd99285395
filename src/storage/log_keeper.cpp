#include "storage/log_keeper.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

namespace pset {
namespace {

// Writes are tried twice a second. A fault that passes must not cost the log.
constexpr unsigned kRefusalsOfABadSector = 20;

bool is_same_log(const StoredLog* known, const StoredLog& found) {
  const Index last = known != nullptr ? known->state().last : Index();
  return found.state().last == last && (last == Index() || found.end().salt == known->end().salt);
}

// A tool that copies may set the time of the last write back, but not the inode's own.
std::optional<std::chrono::nanoseconds> last_change_of(const Descriptor& file) {
  struct stat facts {};
  if (::fstat(file.get(), &facts) != 0) return std::nullopt;
  const auto since_1970 = [](timespec time) {
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  };
  return std::max(since_1970(facts.st_mtim), since_1970(facts.st_ctim));
}

// By the clock that dates the files there. It takes no room.
std::optional<std::chrono::nanoseconds> present_time_in(const std::filesystem::path& dir) {
  const Descriptor folder(::open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || ::futimens(folder.get(), nullptr) != 0) return std::nullopt;
  return last_change_of(folder);
}

std::string describe_retirement(const Result<bool>& retired) {
  if (!retired) return "; start no daemon on the old one: " + retired.error().message;
  return *retired ? ", and marked the old one as out of date" : "";
}

}  // namespace

Result<std::unique_ptr<LogKeeper>> LogKeeper::open(DurableLog::Options options,
                                                   ClaimDirectory claim) {
  std::unique_ptr<LogKeeper> keeper(new LogKeeper(std::move(options), std::move(claim)));
  auto found = DurableLog::find(keeper->options_);
  if (!found && found.error().status != PSET_NOT_FOUND) return tl::unexpected(found.error());
  keeper->found_sound_ = found && (*found)->damage().empty() && (*found)->header();
  if (found) {
    keeper->succession_.note(**found);
    keeper->unopened_ = std::move(*found);
  }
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
  StoredArchive& archive = *stored()->archive();
  Result<IndexedEntry> read = archive.read(after);
  if (read || waits_ || read.error().status == PSET_NOT_FOUND) return read;
  if (read.error().status != PSET_PENDING) holes_.add(archive.failed());
  if (holes_.contains(archive.failed())) return fail(PSET_PENDING, "it waits for a peer's copy");
  return defer_failure(std::move(read), archive.file());
}

Result<SnapshotPart> LogKeeper::read_snapshot(uint32_t part) {
  if (stored() == nullptr) return LogReader::read_snapshot(part);
  return defer_failure(stored()->read_snapshot(part), stored()->file());
}

// ---- Chores ----

void LogKeeper::prepare() {
  chore_.fetch = std::exchange(missed_, std::nullopt);
  chore_.spoiled = std::exchange(spoiled_, std::nullopt);
  chore_.suspected = std::exchange(suspected_, std::nullopt);
  chore_.holes = holes_.ends();
  chore_.patches = holes_.patches();
}

void LogKeeper::begin() {
  began_at_ = present_time_in(options_.dir);
  end_chore(reopen().and_then([&] { return check_whole(); }));
}

void LogKeeper::write(const Write& write) {
  discarded_.clear();
  // A retry must not write to a file that has moved away, and may be another daemon's by now.
  // Nor may a daemon that began empty write into a log that has been copied over its own.
  const bool is_wary = failing_ || !state().readable;
  Result<> written =
      (is_wary || chore_.fetch || chore_.spoiled ? examine() : Result<>())
          .and_then(
              [&] { return log_ ? settle_doubt().and_then([&] { return mend(); }) : reopen(); })
          .and_then([&] { return check_whole(); })
          .and_then([&] { return store(chore_.opened ? *chore_.opened : *log_, write); });
  // No patch can follow a bad sector that it would share. An open has written the log by then.
  const bool refused =
      !written && written.error().status == kUnreadableEnding && (!log_ || log_->try_writing());
  refused_endings_ = refused ? refused_endings_ + 1 : 0;
  if (refused_endings_ == kRefusalsOfABadSector) written = lose(written.error().message);
  chore_.wrote = written.has_value();
  end_chore(written);
}

Result<> LogKeeper::mend() {
  if (chore_.patches.empty()) return {};
  const Result<Write> write =
      secure(*log_).and_then([&] { return log_->patch_archive(chore_.patches); });
  if (!write && write.error().status == PSET_CONFLICT) return lose(write.error().message);
  return write.and_then([&](const Write& same) { return rebase(*log_, same); }).map([&] {
    chore_.mended = true;
    check_archive(chore_.opened->stored());  // damage seldom comes alone
    chore_.settlement.note =
        fmt::format("mended {} of the archive's blocks from peers", chore_.patches.size());
  });
}

// A vote says that this disk holds the whole history.
Result<> LogKeeper::check_whole() const {
  if (chore_.holes.size() == (chore_.mended ? chore_.patches.size() : 0) &&
      chore_.bad_blocks.empty())
    return {};
  return fail(PSET_SYSTEM_ERROR,
              "the archive in {} is damaged, and waits for a peer's copy of that part",
              options_.dir.string());
}

Result<> LogKeeper::store(DurableLog& log, const Write& write) {
  if (write.archive) {
    // New files are made by name, so the directory must be this daemon's.
    Result<> added = secure(log).and_then([&] { return log.add_to_archive(*write.archive); });
    if (!added) return added;
  }
  if (write.snapshot) return secure(log).and_then([&] { return rebase(log, write); });
  log.prepare(write);
  return log.sync().and_then([&] { return secure(log); }).map([&] { chore_.appended = true; });
}

// After a failure the old file is still open, and the next chore puts it back.
Result<> LogKeeper::rebase(DurableLog& log, const Write& write) {
  auto fresh = log.rebase(write);
  if (!fresh && fresh.error().status == PSET_CONFLICT) return lose(fresh.error().message);
  if (!fresh) return tl::unexpected(fresh.error());
  const Recovered& state = (*fresh)->stored().state();
  if (state.base != write.snapshot->front().index ||
      state.last.value != write.first.previous().value + write.entries.size()) {
    return fail(PSET_SYSTEM_ERROR, "the log in {} was changed while it was being compacted",
                options_.dir.string());
  }
  chore_.unread.reset();  // it is of the log that this one replaces
  has_pardoned_ = false;
  return secure(**fresh).map([&] { chore_.opened = *std::move(fresh); });
}

void LogKeeper::inspect() {
  discarded_.clear();
  end_chore(examine().and_then([&] { return check_whole(); }));
}

Result<> LogKeeper::examine() {
  Result<> sound = chore_.spoiled ? confirm_damage(*chore_.spoiled) : Result<>();
  // Opening a log that has come meanwhile would write to it.
  if (sound && stored() == nullptr && loss_ != Loss::kDamaged) sound = clear_way({});
  if (sound && log_) sound = secure(*log_);
  if (sound && chore_.fetch && !doubted_) {
    sound = fetch(*chore_.fetch).map([&] {
      chore_.uncached = !chore_.fetch->file->read_ahead_of(chore_.fetch->range);
    });
  }
  return sound;
}

Result<> LogKeeper::fetch(const Miss& miss) {
  const Result<std::string> bytes = miss.file->read_afresh(miss.range);
  if (bytes)
    return bytes->size() == miss.range.length ? Result<>()
                                              : lose("it was cut short", Loss::kChanged);
  if (log_) doubted_ = miss;
  return tl::unexpected(bytes.error());
}

// The daemon has no vote while a part of its files can't be read. If that lasts, and the disk takes
// writes all the while, then the part is lost.
Result<> LogKeeper::settle_doubt() {
  if (!doubted_) return {};
  if (Result<> writable = log_->try_writing(); !writable) {
    refusals_ = 0;
    return writable;
  }
  const Miss miss = *std::exchange(doubted_, std::nullopt);
  Result<> fetched = fetch(miss);
  refusals_ = doubted_ ? refusals_ + 1 : 0;
  return refusals_ < kRefusalsOfABadSector ? fetched : give_up_on(miss, fetched.error().message);
}

// The archive is read a block at a time.
Result<> LogKeeper::give_up_on(const Miss& miss, std::string_view cause) {
  const std::optional<StoredArchive>& archive = stored()->archive();
  if (!archive || miss.file != &archive->file()) return lose(cause);
  for (const StoredArchive::Block& block : archive->blocks()) {
    if (block.bytes.offset == miss.range.offset) chore_.bad_blocks.push_back(block);
  }
  doubted_.reset();
  refusals_ = 0;
  return {};
}

void LogKeeper::scrub() {
  if (!log_ || chore_.opened || chore_.settlement.failure || doubted_) return;
  if (chore_.suspected) scrubber_.turn_to(*stored(), *chore_.suspected);
  Scrubber::Finding found = scrubber_.check_next(*stored());
  chore_.damage = std::move(found.damage);
  chore_.bad_blocks = std::move(found.bad_blocks);
  if (found.unreadable != nullptr) chore_.unread = {found.unreadable, found.range};
}

Result<> LogKeeper::reopen() {
  if (Result<> claimed = claim_(); !claimed) return claimed;
  if (loss_) {
    if (Result<> moved = DurableLog::set_aside(options_.dir); !moved) return moved;
    loss_.reset();
  }
  return DurableLog::open(options_, found_sound_ ? unopened_.get() : nullptr)
      .or_else([&](const Error&) { chore_.stranded = true; })
      .and_then([&](std::unique_ptr<DurableLog> log) {
        if (!is_same_log(unopened_.get(), log->stored()))
          return lose("it was replaced", Loss::kChanged);
        return secure(*log).map([&] {
          chore_.opened = std::move(log);
          check_archive(chore_.opened->stored());
        });
      });
}

void LogKeeper::check_archive(StoredLog& log) {
  const Scrubber::Finding found = scrubber_.check_archive(log);
  std::ranges::copy(found.bad_blocks, std::back_inserter(chore_.bad_blocks));
  if (found.unreadable != nullptr) chore_.unread = {found.unreadable, found.range};
}

// ---- The open files, and those at the path ----

Result<> LogKeeper::secure(DurableLog& log) {
  const Result<bool> intact = log.is_intact();
  chore_.stranded = !intact;
  if (!intact) return tl::unexpected(intact.error());
  if (!*intact) return lose("it was cut short or overwritten", Loss::kChanged);
  if (log.is_in_place()) return {};
  return clear_way(log.stored().state()).and_then([&] { return put_back(log); });
}

Result<> LogKeeper::put_back(DurableLog& log) {
  const Result<FileWindow> left = FileWindow::open(log.file().descriptor());
  chore_.stranded = true;
  if (!left) return tl::unexpected(left.error());
  // In a log that this chore has opened, they may be patched by now.
  const Result<> copied = log.put_back(&log == log_.get() ? chore_.holes : std::vector<Index>());
  // The old disk may be dead, which must not keep the daemon from a new one.
  const Result<bool> retired = retire(left->descriptor(), log);
  return copied.map([&] {
    chore_.stranded = false;
    chore_.settlement.note = fmt::format(
        "the log in {} was removed, renamed or replaced; put it back from the open file{}",
        options_.dir.string(), describe_retirement(retired));
  });
}

// The log that a start would go on with; null if there is none.
Result<std::unique_ptr<StoredLog>> LogKeeper::look() {
  return claim_().and_then([&]() -> Result<std::unique_ptr<StoredLog>> {
    auto found = DurableLog::find(options_);
    if (found || found.error().status == PSET_SYSTEM_ERROR) return found;
    return nullptr;
  });
}

// Half a copy looks like an old log. So two looks must agree, and it must end in room, unless it
// has not changed since before the daemon's start, which would have taken it too.
Result<> LogKeeper::yield_to(const StoredLog* found, const Recovered& held) {
  if (found != nullptr && succession_.awaits_archive_of(*found)) {
    return fail(PSET_SYSTEM_ERROR,
                "{} now holds a compacted log, and the daemon waits for its archive",
                options_.dir.string());
  }
  if (found == nullptr || !succession_.prefers(*found, held)) return {};
  const auto changed_at = last_change_of(found->file().descriptor());
  const bool is_older = changed_at && changed_at < began_at_;
  if (options_.makes_room.value_or(true) && !found->ends_in_room() && !is_older) {
    return fail(PSET_SYSTEM_ERROR,
                "{} now holds what may be part of a log, and the daemon waits for the rest; if it "
                "is whole, start the daemon again",
                options_.dir.string());
  }
  const bool is_still = std::exchange(better_end_, found->end().offset) == found->end().offset;
  return fail(is_still ? kBetterLog : PSET_SYSTEM_ERROR,
              "{} now holds a log of this job with {} entries, so the daemon starts again on that",
              options_.dir.string(), found->state().last.value);
}

// Fails unless what is at the path may be displaced.
Result<> LogKeeper::clear_way(const Recovered& held) {
  return look().and_then([&](const auto& found) { return yield_to(found.get(), held); });
}

// False if it is not the log that the daemon holds.
Result<bool> LogKeeper::go_on_in(const StoredLog* found) {
  Result<bool> same = found != nullptr && log_ ? continues(*found, *log_) : false;
  if (!same.value_or(false)) return same;
  return yield_to(found, state())
      .and_then([&] { return resume(options_, *found, *log_); })
      .map([&](std::unique_ptr<DurableLog> log) {
        chore_.opened = std::move(log);
        check_archive(chore_.opened->stored());
        chore_.settlement.note =
            fmt::format("opened the log in {} again; nothing was lost", options_.dir.string());
        return true;
      });
}

bool LogKeeper::can_read_files() const {
  const StoredLog& held = *stored();
  return StoredLog::open_files(options_.dir, held.file().descriptor(), held.archive_descriptor())
      .has_value();
}

// Descriptors die with their mount, and on NFS with their file. Only the path tells which it was.
Result<> LogKeeper::turn_to_path() {
  const unsigned strandings = std::exchange(strandings_, 0) + 1;
  const auto found = look();
  const Result<bool> resumed = found.and_then([&](const auto& log) { return go_on_in(log.get()); });
  if (!resumed) return tl::unexpected(resumed.error());
  if (*resumed || can_read_files()) return {};
  return yield_to(found->get(), {}).and_then([&]() -> Result<> {
    strandings_ = strandings;
    if (strandings_ < kRefusalsOfABadSector) return {};
    return lose("it has gone from there, and the open file can't be read", Loss::kChanged);
  });
}

// A read may have gone wrong, and not the file. Damage that shows twice is believed.
Result<> LogKeeper::confirm_damage(std::string_view cause) {
  const bool is_sound =
      !std::exchange(has_pardoned_, true) &&
      look().and_then([&](const auto& found) { return go_on_in(found.get()); }).value_or(false);
  return is_sound ? fail(PSET_SYSTEM_ERROR, "{}", cause) : lose(cause);
}

// The chore fails even if the log has been opened again, so the node repeats what was under way.
void LogKeeper::end_chore(const Result<>& outcome) {
  Result<> turned;
  if (chore_.stranded && !chore_.settlement.lost && !chore_.opened && stored() != nullptr) {
    turned = turn_to_path();
  } else if (log_) {
    strandings_ = 0;
  }
  if (!outcome) chore_.settlement.failure = turned ? outcome.error() : turned.error();
}

Result<> LogKeeper::lose(std::string_view cause, Loss loss) {
  chore_.settlement.lost = true;
  loss_ = loss;
  strandings_ = 0;
  has_pardoned_ = false;
  return fail(PSET_SYSTEM_ERROR, "the log in {} must be filled anew: {}", options_.dir.string(),
              cause);
}

LogKeeper::Settlement LogKeeper::settle() {
  Chore chore = std::exchange(chore_, {});
  if (chore.uncached) chore.fetch->file->do_without_cache();
  if (chore.opened || chore.settlement.lost) {
    scrubber_.begin_new_log();
    doubted_.reset();
    refusals_ = 0;
  }
  if (chore.opened) {
    if (chore.settlement.note.empty()) chore.settlement.note = chore.opened->repair_note();
    discarded_.emplace_back(std::exchange(log_, std::move(chore.opened)));
    discarded_.emplace_back(std::move(unopened_));
    missed_.reset();
    spoiled_.reset();
    if (!waits_) stop_waiting();
  }
  if (chore.unread && !chore.settlement.failure) missed_ = chore.unread;
  if (chore.damage) spoiled_ = std::move(chore.damage);
  if (chore.mended) holes_.close(chore.patches);
  for (const StoredArchive::Block& block : chore.bad_blocks) holes_.add(block);
  if (chore.appended) log_->finish();
  if (chore.settlement.lost) {
    discarded_.emplace_back(std::move(log_));
    discarded_.emplace_back(std::move(unopened_));
    missed_.reset();
    spoiled_.reset();
    holes_ = {};
  }
  if (log_) succession_.note(log_->stored());
  failing_ = chore.settlement.failure || (failing_ && !chore.wrote);
  return std::move(chore.settlement);
}

}  // namespace pset
