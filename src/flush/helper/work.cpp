#include "flush/helper/work.hpp"

#include <sys/stat.h>

#include <charconv>

#include "base/overloaded.hpp"
#include "directory/flush_state.hpp"
#include "flush/commit.hpp"
#include "flush/helper/posix_disk.hpp"
#include "flush/helper/tar_reader.hpp"
#include "flush/helper/tar_writer.hpp"
#include "keep/folder.hpp"
#include "keep/room.hpp"

namespace pset::flush {
namespace {

namespace fs = std::filesystem;

// `pset pack` makes tar files of so many ranks, so that no node has to read a long table.
constexpr size_t kRanksInPackedFile = 128;

using Visit = std::function<Result<>(const Descriptor& file, const TableRow& row)>;

template <class Value>
Result<Findings> without_findings(const Result<Value>& outcome) {
  if (!outcome) return tl::unexpected(outcome.error());
  return Findings();
}

// Visits each of the wanted ranks, which must be rising. With none it visits all.
Result<> for_each_rank(PosixDisk& disk, const Flushed& checkpoint,
                       const std::vector<uint32_t>& wanted, const Visit& visit) {
  const auto is_wanted = [&](uint32_t rank) {
    return wanted.empty() || std::ranges::binary_search(wanted, rank);
  };
  const Result<Manifest> manifest = read_manifest(disk, checkpoint);
  if (!manifest) return tl::unexpected(manifest.error());
  for (const TarFile& tar : manifest->files) {
    if (std::ranges::none_of(expand(tar.ranks), is_wanted)) continue;
    const std::string path = checkpoint.folder + "/" + tar.name;
    const Result<Descriptor> file = disk.open_file(path);
    if (!file && file.error().status == PSET_NOT_FOUND)
      return fail(kDamaged, "{} is missing", path);
    if (!file) return tl::unexpected(file.error());
    const Result<Table> table = read_table(*file, tar, disk.progress());
    if (!table) return fail(table.error().status, "{}: {}", path, table.error().message);
    for (const TableRow& row : *table) {
      if (const Result<> done = is_wanted(row.rank) ? visit(*file, row) : Result<>(); !done)
        return fail(done.error().status, "{}, rank {}: {}", path, row.rank, done.error().message);
    }
  }
  return {};
}

Result<> restore_rank(const Descriptor& file, const TableRow& row, const RankFolder& rank,
                      const Progress& progress) {
  const SavedRole& now = rank.roles.at(0);
  for (const SavedRole& then : row.roles) {
    if (then.program != now.program || !keep::fits(then.role, now.role))
      return fail(kMisfit, "it was written for another program, or another place in the sets");
  }
  if (keep::room_in(fs::path(rank.path).parent_path()) < row.bytes)
    return fail(PSET_SYSTEM_ERROR, "this node's memory has no room for its {} bytes", row.bytes);
  return keep::make_folder(rank.path).and_then(
      [&] { return read_rank(file, row, rank.path, progress); });
}

Result<Findings> restore(PosixDisk& disk, const Restore& task) {
  std::vector<uint32_t> wanted;
  for (const RankFolder& rank : task.ranks) {
    keep::remove_folder(rank.path);
    wanted.push_back(rank.rank);
  }
  Result<> done = check_index(disk, task.index, task.checksum);
  if (!done || !task.checkpoint) return without_findings(done);
  done = for_each_rank(
      disk, *task.checkpoint, wanted, [&](const Descriptor& file, const TableRow& row) {
        return restore_rank(file, row, *std::ranges::find(task.ranks, row.rank, &RankFolder::rank),
                            disk.progress());
      });
  // Files also go missing when the mount does, and that is no damage.
  if (!done) done = check_index(disk, task.index, task.checksum).and_then([&] { return done; });
  return without_findings(done);
}

Result<Findings> write_share(PosixDisk& disk, const WriteShare& task) {
  return check_tenure(disk, task.tenure)
      .and_then([&] { return disk.make(task.folder); })
      // Another node may have made the folder, and not yet have synced its name.
      .and_then([&] { return sync_folder(disk.root()); })
      .and_then([&] {
        return write_tar(disk.root() / task.folder / task.name, task.ranks, disk.progress());
      })
      .map([](TarFile file) { return Findings{.file = std::move(file)}; });
}

Result<Findings> discard(PosixDisk& disk, const Discard& task) {
  for (const std::string& name : task.names) disk.remove(task.folder + "/" + name);
  rmdir((disk.root() / task.folder).c_str());
  return Findings();
}

// ---- Without a job ----

Result<Findings> inspect(PosixDisk& disk, const Inspect& task) {
  Result<Findings> found = read_newest_index(disk);
  if (!found || !task.verify) return found;
  for (const Flushed& one : found->list) {
    const Result<> sound =
        for_each_rank(disk, one, {}, [&](const Descriptor& file, const TableRow& row) {
          return read_rank(file, row, std::nullopt, disk.progress());
        });
    found->damage.push_back(sound ? "" : sound.error().message);
  }
  return found;
}

// A command changes the folder as a run of its own, with the first index of that run.
Adopt first_index_after(const Findings& newest, const std::string& writer) {
  return {{writer, newest.run}, newest.index, {newest.run}, newest.list};
}

Result<Findings> reject(PosixDisk& disk, const RejectOnDisk& task) {
  const std::string writer = "pset reject " + random_word();
  return read_newest_index(disk)
      .and_then([&](const Findings& /*exists*/) { return survey(disk, {{writer}}); })
      .and_then([&](const Findings& newest) -> Result<Findings> {
        if (newest.list.empty()) return fail(PSET_NOT_FOUND, "it has no checkpoint");
        const int64_t from = task.from.value_or(newest.list[0].number);
        Adopt next = first_index_after(newest, writer);
        if (std::erase_if(next.list, [&](const Flushed& one) { return one.number >= from; }) == 0)
          return fail(PSET_NOT_FOUND, "it has no checkpoint from {} on", from);
        if (next.list.empty() && !task.starts_over)
          return fail(PSET_NOT_FOUND, "it has no checkpoint before {}, so nothing was rejected",
                      from);
        return adopt(disk, next).map([&](const Findings& /*none*/) {
          return Findings{.list = next.list};
        });
      });
}

// The folder appears whole, or not at all.
Result<> unpack_into(PosixDisk& disk, const Flushed& checkpoint, const Unpack& task) {
  std::vector<uint32_t> wanted = expand(task.ranks);
  std::ranges::sort(wanted);
  if (!wanted.empty() && wanted.back() >= checkpoint.ranks)
    return fail(PSET_NOT_FOUND, "checkpoint {} has only {} ranks", checkpoint.number,
                checkpoint.ranks);
  std::error_code missing;
  if (fs::exists(task.to, missing) &&
      !(fs::is_directory(task.to, missing) && fs::is_empty(task.to, missing)))
    return fail(PSET_BAD_ARGUMENT, "{} exists, and is not an empty folder", task.to);
  const fs::path draft = task.to + ".draft-" + random_word();
  if (mkdir(draft.c_str(), ACCESSPERMS) != 0) return fail_errno("make " + task.to);
  Result<> done =
      for_each_rank(disk, checkpoint, wanted, [&](const Descriptor& file, const TableRow& row) {
        const fs::path folder = task.flat ? draft : draft / std::to_string(row.rank);
        return (task.flat ? Result<>() : keep::make_folder(folder)).and_then([&] {
          return read_rank(file, row, folder, disk.progress());
        });
      });
  if (done && rename(draft.c_str(), task.to.c_str()) != 0) done = fail_errno("make " + task.to);
  keep::remove_folder(draft);
  return done;
}

Result<Findings> unpack(PosixDisk& disk, const Unpack& task) {
  return read_newest_index(disk).and_then([&](const Findings& newest) -> Result<Findings> {
    for (const Flushed& one : newest.list) {
      if (one.number == task.number.value_or(one.number))
        return unpack_into(disk, one, task).map([&] { return Findings{.list = {one}}; });
    }
    return fail(PSET_NOT_FOUND, "it has no checkpoint{}",
                task.number ? fmt::format(" {}", *task.number) : "");
  });
}

// The folder must have one for each rank from 0 on, and nothing else.
Result<std::vector<RankFolder>> ranks_in(const fs::path& from) {
  std::vector<RankFolder> ranks;
  std::error_code error;
  for (fs::directory_iterator next(from, error), end; !error && next != end;
       next.increment(error)) {
    const std::string name = next->path().filename();
    uint32_t rank = 0;
    std::from_chars(name.data(), name.data() + name.size(), rank);
    if (std::to_string(rank) != name || !next->is_directory(error))
      return fail(PSET_BAD_ARGUMENT, "{} is not a folder named after a rank",
                  next->path().string());
    ranks.push_back({rank, next->path()});
  }
  if (error) return fail(PSET_BAD_ARGUMENT, "cannot read {}: {}", from.string(), error.message());
  std::ranges::sort(ranks, {}, &RankFolder::rank);
  uint32_t count = 0;
  while (count < ranks.size() && ranks[count].rank == count) ++count;
  if (count == 0 || count < ranks.size())
    return fail(PSET_BAD_ARGUMENT, "{} has no folder for rank {}", from.string(), count);
  return ranks;
}

// Until the index is linked, nothing that a reader goes by has changed. The new checkpoint's folder
// has the next run's name before that run is taken, so a failure does not stop a running job.
Result<Findings> pack(PosixDisk& disk, const Pack& task) {
  const std::string writer = "pset pack " + random_word();
  const Result<std::vector<RankFolder>> ranks = ranks_in(task.from);
  if (!ranks) return tl::unexpected(ranks.error());
  Result<Findings> newest = disk.prepare().and_then([&] { return survey(disk, {{writer}}); });
  if (!newest) return newest;
  const Adopt first = first_index_after(*newest, writer);
  CommitFlush last{first.tenure, {newest->run, Version(), 1}, newest->list};
  const std::string folder =
      fmt::format("{}-{}-{}", to_string(last.name), task.number, random_word());
  last.list.insert(last.list.begin(), {folder, task.number, static_cast<uint32_t>(ranks->size())});
  Result<> done = disk.make(folder);
  for (auto next = ranks->begin(); done && next != ranks->end();) {
    const auto start =
        std::exchange(next, next + std::min<ptrdiff_t>(kRanksInPackedFile, ranks->end() - next));
    done = write_tar(disk.root() / folder / fmt::format("{}.tar", start->rank), {start, next},
                     disk.progress())
               .map([&](TarFile file) { last.files.push_back(std::move(file)); });
  }
  const Result<Findings> adopted = done.and_then([&] { return adopt(disk, first); });
  Result<Findings> committed =
      adopted.and_then([&](const Findings& /*none*/) { return commit(disk, last); });
  if (committed) return Findings{.list = last.list};
  const Result<uint64_t> index =
      disk.size_of(fmt::format("{}/{}", kIndexFolder, to_string(last.name)));
  if (!adopted || (!index && index.error().status == PSET_NOT_FOUND)) disk.remove(folder);
  return committed;
}

}  // namespace

Result<Findings> carry_out(const Order& order, const Progress& progress) {
  PosixDisk disk(order.folder, progress);
  return std::visit(
      Overloaded{[&](const Survey& task) {
                   // Later on, a folder that is missing is not made again.
                   return (task.tenure.run == 0 ? disk.prepare() : Result<>()).and_then([&] {
                     return survey(disk, task);
                   });
                 },
                 [&](const Restore& task) { return restore(disk, task); },
                 [&](const Adopt& task) { return adopt(disk, task); },
                 [&](const WriteShare& task) { return write_share(disk, task); },
                 [&](const CommitFlush& task) { return commit(disk, task); },
                 [&](const Relist& task) { return relist(disk, task); },
                 [&](const Prune& task) { return prune(disk, task); },
                 [&](const Discard& task) { return discard(disk, task); },
                 [&](const Inspect& task) { return inspect(disk, task); },
                 [&](const RejectOnDisk& task) { return reject(disk, task); },
                 [&](const Unpack& task) { return unpack(disk, task); },
                 [&](const Pack& task) { return pack(disk, task); }},
      order.task);
}

}  // namespace pset::flush
