#include "storage/succession.hpp"

#include <sys/stat.h>

#include <tuple>

#include "storage/damage.hpp"
#include "storage/data_directory.hpp"

namespace pset {
namespace {

auto rank(const Recovered& state) { return std::tuple(state.readable, state.commit, state.last); }

// Whether the name by which it was opened is gone. Any other link to it is somebody's backup.
bool was_removed(const Descriptor& file) {
  std::error_code unknown;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file.get()), unknown)
      .native()
      .ends_with(" (deleted)");
}

}  // namespace

void Succession::note(const StoredLog& held) {
  const Recovered& state = held.state();
  const bool has_changed = last_.value_or(state.last) != state.last;
  last_ = state.last;
  if (!state.readable) return;
  has_confirmed_ = has_confirmed_ || has_changed;
  readable_ = state;
  salt_ = held.end().salt;
}

// Until the daemon has confirmed an entry, starting again is the same as having started later.
bool Succession::prefers(const StoredLog& found, const Recovered& held) const {
  const Recovered& state = found.state();
  if (rank(state) <= rank(held) || rank(state) < rank(readable_)) return false;
  return !has_confirmed_ || (!held.readable && found.end().salt == salt_);
}

bool Succession::awaits_archive_of(const StoredLog& found) const {
  return found.damage() == kLacksArchive && last_.value_or(Index()) == Index() &&
         !readable_.readable;
}

Result<bool> continues(const StoredLog& found, DurableLog& held) {
  const StoredLog& known = held.stored();
  if (!found.damage().empty() || found.end().salt != known.end().salt ||
      found.end().offset < known.end().offset || found.state().base != known.state().base)
    return false;
  const HeldFile::Mark& mark = held.file().mark();
  return found.file()
      .read_afresh({mark.end - mark.ending.size(), mark.ending.size()})
      .map([&](const std::string& bytes) { return bytes == mark.ending; });
}

Result<std::unique_ptr<DurableLog>> resume(const DurableLog::Options& options,
                                           const StoredLog& found, DurableLog& held) {
  const std::filesystem::path& path = held.file().path();
  const Descriptor& file = found.file().descriptor();
  if (const uint64_t end = held.synced_bytes(); found.end().offset > end) {
    if (const auto cut = HeldFile::open(path, file, end, end); !cut)
      return tl::unexpected(cut.error());
  }
  auto log = StoredLog::open_files(options.dir, file, found.archive_descriptor())
                 .and_then([&](const auto& same) { return DurableLog::open(options, same.get()); });
  if (!log) return log;
  const Recovered& state = (*log)->stored().state();
  const Recovered& known = held.stored().state();
  if (rank(state) == rank(known) && state.term == known.term) return log;
  return fail(PSET_SYSTEM_ERROR, "{} was changed while it was being opened", path.string());
}

Result<bool> retire(const Descriptor& left, DurableLog& held) {
  struct stat old {};
  struct stat copy {};
  if (::fstat(left.get(), &old) != 0 || ::fstat(held.file().descriptor().get(), &copy) != 0)
    return fail_errno("examine the old log");
  if (was_removed(left) || FileId(old.st_dev, old.st_ino) == FileId(copy.st_dev, copy.st_ino))
    return false;
  const Recovered& state = held.stored().state();
  const log_format::Place end = held.stored().end();
  if (::ftruncate(left.get(), end.offset) != 0) return fail_errno("write the old log");
  const Write last{state.term, false, state.commit, state.last.next()};
  const bool counts = state.readable || held.stored().has_only_enlisted();
  return write_durably(left, "the old log", end.offset,
                       counts ? log_format::make_record(end, last).bytes : "")
      .map([] { return true; });
}

}  // namespace pset
