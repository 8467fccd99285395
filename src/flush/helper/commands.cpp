#include "flush/helper/commands.hpp"

#include <charconv>

#include "directory/flush_state.hpp"
#include "flush/commit.hpp"
#include "flush/helper/checkpoint_reader.hpp"
#include "flush/helper/plain_copy.hpp"
#include "flush/helper/tar_reader.hpp"
#include "flush/helper/tar_writer.hpp"

namespace pset::flush {
namespace {

namespace fs = std::filesystem;

// `pset pack` makes tar files of so many ranks, so that no node has to read a long table.
constexpr size_t kRanksInPackedFile = 128;
// A reader gives up on a job that has pruned what it was reading so many times.
constexpr int kMostReads = 10;

using List = std::vector<Flushed>;

tl::unexpected<Error> outrun() {
  return fail(PSET_SYSTEM_ERROR, "a job prunes its checkpoints faster than they can be read");
}

// Whether a failure to read the checkpoint says nothing, since it has left the folder meanwhile.
bool is_pruned(Disk& disk, const Flushed& checkpoint) {
  const Result<Findings> newest = read_newest_index(disk);
  return newest && std::ranges::count(newest->list, checkpoint) == 0;
}

// The oldest is pruned first, and so is read first.
Findings verify(PosixDisk& disk, Findings found) {
  for (size_t at = found.list.size(); at-- > 0;) {
    const Result<> sound =
        for_each_rank(disk, found.list[at], {}, [&](const Descriptor& file, const TableRow& row) {
          return read_rank(file, row, std::nullopt, disk.progress());
        });
    if (sound || !is_pruned(disk, found.list[at])) {
      found.damage.insert(found.damage.begin(), sound ? "" : sound.error().message);
    } else {
      found.list.erase(found.list.begin() + static_cast<ptrdiff_t>(at));
    }
  }
  return found;
}

// A command changes the folder as a run of its own, with the first index of that run. That lists
// what `edit` makes of the newest list. Taking the run stops an earlier job's flushes, so from then
// on the command does not give up for an index which that job has written meanwhile.
Result<List> take_over(Disk& disk, const Tenure& tenure, Findings newest,
                       const std::function<Result<List>(List)>& edit) {
  while (true) {
    Result<List> list = edit(newest.list);
    if (!list) return list;
    const Result<Findings> adopted = adopt(disk, {tenure, newest.index, {tenure.run}, *list});
    if (adopted) return list;
    Result<Findings> again = adopted.error().status == kChanged ? survey(disk, {tenure}) : adopted;
    if (!again || again->index == newest.index) return tl::unexpected(adopted.error());
    newest = *std::move(again);
  }
}

}  // namespace

Result<Findings> inspect(PosixDisk& disk, const Inspect& task) {
  for (int reads = 0; reads < kMostReads; ++reads) {
    Result<Findings> found = read_newest_index(disk);
    if (!found || !task.verify || found->list.empty()) return found;
    if (Findings left = verify(disk, *found); !left.list.empty()) return left;
  }
  return outrun();
}

Result<Findings> reject(PosixDisk& disk, const RejectOnDisk& task) {
  const std::string writer = "pset reject " + random_word();
  Result<Findings> newest = read_newest_index(disk).and_then(
      [&](const Findings& /*exists*/) { return survey(disk, {{writer}}); });
  if (!newest) return newest;
  if (newest->list.empty()) return fail(PSET_NOT_FOUND, "it has no checkpoint");
  const int64_t from = task.from.value_or(newest->list[0].number);
  const auto without_rejected = [&](List list) -> Result<List> {
    if (std::erase_if(list, [&](const Flushed& one) { return one.number >= from; }) == 0)
      return fail(PSET_NOT_FOUND, "it has no checkpoint from {} on", from);
    if (list.empty() && !task.starts_over)
      return fail(PSET_NOT_FOUND, "it has no checkpoint before {}, so nothing was rejected", from);
    return list;
  };
  return take_over(disk, {writer, newest->run}, *newest, without_rejected).map([](List left) {
    return Findings{.list = std::move(left)};
  });
}

Result<Findings> unpack(PosixDisk& disk, const Unpack& task) {
  const auto is_meant = [&](const Flushed& one) {
    return one.number == task.number.value_or(one.number);
  };
  for (int reads = 0; reads < kMostReads; ++reads) {
    Result<Findings> newest = read_newest_index(disk);
    if (!newest) return newest;
    const auto meant = std::ranges::find_if(newest->list, is_meant);
    if (meant == newest->list.end()) {
      return fail(PSET_NOT_FOUND, "it has no checkpoint{}{}",
                  task.number ? fmt::format(" {}", *task.number) : "",
                  reads > 0 ? " any more" : "");
    }
    const Result<> done = copy_out(disk, *meant, task);
    if (done || !is_pruned(disk, *meant))
      return done.map([&] { return Findings{.list = {*meant}}; });
  }
  return outrun();
}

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
Result<Findings> pack(PosixDisk& disk, const Pack& task, const std::vector<RankFolder>& ranks) {
  const std::string writer = "pset pack " + random_word();
  Result<Findings> newest = disk.prepare().and_then([&] { return survey(disk, {{writer}}); });
  if (!newest) return newest;
  CommitFlush last{{writer, newest->run}, {newest->run, Version(), 1}};
  const std::string folder =
      fmt::format("{}-{}-{}", to_string(last.name), task.number, random_word());
  Result<> done = disk.make(folder);
  for (auto next = ranks.begin(); done && next != ranks.end();) {
    const auto start =
        std::exchange(next, next + std::min<ptrdiff_t>(kRanksInPackedFile, ranks.end() - next));
    done = write_tar(disk.root() / folder / fmt::format("{}.tar", start->rank), {start, next},
                     disk.progress())
               .map([&](TarFile file) { last.files.push_back(std::move(file)); });
  }
  const Result<List> earlier = done.and_then(
      [&] { return take_over(disk, last.tenure, *newest, [](List list) { return list; }); });
  Result<Findings> committed = earlier.and_then([&](const List& list) {
    last.list = list;
    last.list.insert(last.list.begin(), {folder, task.number, static_cast<uint32_t>(ranks.size())});
    return commit(disk, last);
  });
  if (committed) return Findings{.list = last.list};
  const Result<uint64_t> index =
      disk.size_of(fmt::format("{}/{}", kIndexFolder, to_string(last.name)));
  if (!earlier || (!index && index.error().status == PSET_NOT_FOUND)) disk.remove(folder);
  return committed;
}

}  // namespace pset::flush
