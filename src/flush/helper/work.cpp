#include "flush/helper/work.hpp"

#include "base/overloaded.hpp"
#include "flush/commit.hpp"
#include "flush/helper/checkpoint_reader.hpp"
#include "flush/helper/commands.hpp"
#include "flush/helper/tar_reader.hpp"
#include "flush/helper/tar_writer.hpp"
#include "flush/rescue.hpp"
#include "keep/folder.hpp"
#include "keep/room.hpp"

namespace pset::flush {
namespace {

namespace fs = std::filesystem;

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
    if (!task.only_checks) keep::remove_folder(rank.path);
    wanted.push_back(rank.rank);
  }
  const auto visit = [&](const Descriptor& file, const TableRow& row) {
    if (task.only_checks) return read_rank(file, row, std::nullopt, disk.progress());
    return restore_rank(file, row, *std::ranges::find(task.ranks, row.rank, &RankFolder::rank),
                        disk.progress());
  };
  return read_chosen(disk, task, [&] {
    return for_each_rank(disk, task.checkpoint.value(), wanted, visit).map([] {
      return Findings();
    });
  });
}

Result<TarFile> write_tar_in(PosixDisk& disk, const std::string& folder, const std::string& name,
                             const std::vector<RankFolder>& ranks) {
  return disk
      .make(folder)
      // Another node may have made the folder, and not yet have synced its name.
      .and_then([&] { return sync_folder(disk.root()); })
      .and_then([&] { return write_tar(disk.root() / folder / name, ranks, disk.progress()); });
}

Result<Findings> write_share(PosixDisk& disk, const WriteShare& task) {
  return check_tenure(disk, task.tenure)
      .map([&] { make_room(disk, task); })
      .and_then([&] { return write_tar_in(disk, task.folder, task.name, task.ranks); })
      .map([](TarFile file) { return Findings{.file = std::move(file)}; });
}

Result<Findings> discard(PosixDisk& disk, const Discard& task) {
  for (const std::string& name : task.names) disk.remove(task.folder + "/" + name);
  rmdir((disk.root() / task.folder).c_str());
  return Findings();
}

Result<Findings> first_survey(PosixDisk& disk, const Order& order, const Survey& task) {
  const OutputFolder all =
      OutputFolder::open_to_read(fs::path(order.folder).parent_path()).value_or(OutputFolder());
  PosixDisk above(all, disk.progress());
  const Result<std::string> refusal =
      disk.prepare().and_then([&] { return check_origin(disk, above, task.origin); });
  if (!refusal) return tl::unexpected(refusal.error());
  return refusal->empty() ? survey(disk, task) : Findings{.refusal = *refusal};
}

// Only a mark, a job's first survey and a pack make folders. DIR's parent must exist, since it
// may be a mount that is missing. Other tasks find nothing in a missing folder, and say what they
// lack.
Result<OutputFolder> open_folder(const Order& order) {
  const fs::path name = order.folder;
  // DIR may be another user's, and its mark is no result.
  if (std::holds_alternative<Mark>(order.task))
    return make_synced_folder(name, 0755).and_then([&] {
      return OutputFolder::open_to_read(name);
    });
  const auto* survey = std::get_if<Survey>(&order.task);
  const bool is_first = survey != nullptr && survey->tenure.run == 0;
  const bool only_reads =
      std::holds_alternative<Inspect>(order.task) || std::holds_alternative<Unpack>(order.task);
  const bool makes = is_first || std::holds_alternative<Pack>(order.task);
  Result<OutputFolder> folder = only_reads ? OutputFolder::open_to_read(name)
                                : makes
                                    ? make_synced_folder(name.parent_path(), 0755).and_then([&] {
                                        return OutputFolder::make(name);
                                      })
                                    : OutputFolder::open(name);
  if (folder) return folder;
  const Error& error = folder.error();
  if (error.status == PSET_NOT_FOUND && !makes) return OutputFolder();
  // A refusal is no damage. It ends a job that has yet to begin, and is later this node's trouble.
  if (error.status != PSET_BAD_ARGUMENT) return folder;
  return fail(makes ? kMisfit : PSET_SYSTEM_ERROR, "{}", error.message);
}

}  // namespace

Result<Findings> carry_out(const Order& order, const Progress& progress) {
  const auto* packing = std::get_if<Pack>(&order.task);
  const Result<std::vector<RankFolder>> plain =
      packing != nullptr ? ranks_in(packing->from) : std::vector<RankFolder>();
  const Result<OutputFolder> folder =
      plain.and_then([&](const auto& /*sound*/) { return open_folder(order); });
  if (!folder) return tl::unexpected(folder.error());
  PosixDisk disk(*folder, progress);
  const Result<Findings> found = std::visit(
      Overloaded{[&](const Survey& task) {
                   if (task.tenure.run == 0) return first_survey(disk, order, task);
                   return survey(disk, task);
                 },
                 [&](const Mark& /*task*/) {
                   return mark_of(disk).map(
                       [](const std::string& mark) { return Findings{.mark = mark}; });
                 },
                 [&](const Restore& task) { return restore(disk, task); },
                 [&](const Adopt& task) { return adopt(disk, task); },
                 [&](const WriteShare& task) { return write_share(disk, task); },
                 [&](const CommitFlush& task) { return commit(disk, task); },
                 [&](const Rescue& task) {
                   return rescue(disk, task, std::bind_front(write_tar_in, std::ref(disk)));
                 },
                 [&](const Relist& task) { return relist(disk, task); },
                 [&](const Prune& task) {
                   disk.remove_old_drafts();
                   return prune(disk, task);
                 },
                 [&](const Discard& task) { return discard(disk, task); },
                 [&](const Inspect& task) { return inspect(disk, task); },
                 [&](const RejectOnDisk& task) { return reject(disk, task); },
                 [&](const Unpack& task) { return unpack(disk, task); },
                 [&](const Pack& task) { return pack(disk, task, *plain); }},
      order.task);
  return found.map_error([&](const Error& error) { return folder->explain(error); });
}

}  // namespace pset::flush
