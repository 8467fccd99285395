#include "flush/commit.hpp"

#include <algorithm>
#include <charconv>
#include <map>

#include "directory/flush_state.hpp"
#include "flush/rescue.hpp"

namespace pset::flush {
namespace {

using Names = std::vector<std::string>;

std::string path_of(IndexName name) { return fmt::format("{}/{}", kIndexFolder, to_string(name)); }

std::string path_of_run(uint64_t run) { return fmt::format("{}/{}", kRunsFolder, run); }

// A folder that is missing lists nothing.
Result<Names> names_in(Disk& disk, const std::string& folder) {
  Result<Names> names = disk.list(folder);
  return names || names.error().status != PSET_NOT_FOUND ? names : Names();
}

Result<uint64_t> last_run(Disk& disk) {
  return names_in(disk, kRunsFolder).map([](const Names& names) {
    uint64_t last = 0;
    for (const std::string& name : names) {
      uint64_t run = 0;
      std::from_chars(name.data(), name.data() + name.size(), run);
      if (std::to_string(run) == name) last = std::max(last, run);
    }
    return last;
  });
}

Result<std::optional<IndexName>> newest_name(Disk& disk) {
  return names_in(disk, kIndexFolder).map([](const Names& names) {
    std::optional<IndexName> newest;
    for (const std::string& name : names) newest = std::max(newest, parse_index_name(name));
    return newest;
  });
}

tl::unexpected<Error> overtaken(uint64_t run) {
  return fail(kOvertaken, "a later job has taken the folder over, as run {}", run);
}

// A later job takes its run's number before it last reads the index. So either it sees this one, or
// we see its number, and don't report a commit that it lacks.
Result<> write_index(Disk& disk, const Tenure& tenure, IndexName name,
                     const std::vector<Flushed>& list) {
  const Result<bool> written = disk.publish(path_of(name), format_index({tenure.job, list}));
  if (!written) return tl::unexpected(written.error());
  if (Result<> held = check_tenure(disk, tenure); !held) return held;
  return newest_name(disk).and_then([&](std::optional<IndexName> newest) -> Result<> {
    if (*written && newest == name) return {};
    return fail(kChanged, "another index has taken the place of {}", path_of(name));
  });
}

Error as_linked(Error error) {
  if (error.status == kOutage) error.status = kMayBeLinked;
  return error;
}

// The index of a folder that has never been used is empty, and shows the other nodes which folder
// is meant.
Result<Findings> begin_folder(Disk& disk, const std::string& job) {
  return disk.publish(path_of(IndexName()), format_index({job})).and_then([&](bool /*is_ours*/) {
    return read_newest_index(disk);
  });
}

// Checkpoints never come before the first index, so somebody has removed that.
Error explain_no_index(Disk& disk) {
  const Result<Names> names = names_in(disk, ".");
  if (!names) return names.error();
  const auto is_checkpoint = [](const std::string& name) {
    return parse_folder_name(name).has_value();
  };
  if (std::ranges::none_of(*names, is_checkpoint)) return {PSET_NOT_FOUND, "it has no index"};
  return {kDamaged, "it has checkpoints but no index, which may have been purged"};
}

bool lists(const std::vector<Flushed>& list, const std::string& folder) {
  return std::ranges::count(list, folder, &Flushed::folder) > 0;
}

// Whether the job holds the run. A run that is missing is nobody's. Release 0.7.0 wrote only the
// id.
Result<bool> holds(Disk& disk, const std::string& job, uint64_t run) {
  const Result<std::string> holder = disk.read(path_of_run(run));
  if (!holder && holder.error().status != PSET_NOT_FOUND) return tl::unexpected(holder.error());
  return holder == job + "\n" || holder == job.substr(0, job.find(' ')) + "\n";
}

// A flush that has failed may yet link its index, however late. So its name is first taken by a
// copy of the newest index. With that in place, no index has ever listed the folder, and none ever
// will.
void remove_failed(Disk& disk, const Tenure& tenure, IndexName name, const std::string& folder) {
  const Result<Findings> newest = read_newest_index(disk);
  if (!newest || newest->index > name || lists(newest->list, folder)) return;
  if (newest->index == name || write_index(disk, tenure, name, newest->list)) disk.remove(folder);
}

// A file is named by its first rank and its claim's number. This claim was made only after each
// earlier one for any of its ranks had been given up.
void remove_lapsed(Disk& disk, const WriteShare& task) {
  const std::optional<ShareName> own = parse_share_name(task.name);
  for (const std::string& name : disk.list(task.folder).value_or(Names())) {
    const std::optional<ShareName> other = parse_share_name(name);
    if (own && other && other->claim < own->claim &&
        std::ranges::count(task.ranks, other->first_rank, &RankFolder::rank) > 0) {
      disk.remove(task.folder + "/" + name);
    }
  }
}

}  // namespace

// A job that is running may prune the index between the listing and the read.
Result<Findings> read_newest_index(Disk& disk) {
  std::optional<IndexName> name;
  Result<std::string> text = fail(PSET_NOT_FOUND, "");
  while (!text && text.error().status == PSET_NOT_FOUND) {
    const Result<std::optional<IndexName>> newest = newest_name(disk);
    if (!newest) return tl::unexpected(newest.error());
    if (!*newest) return tl::unexpected(explain_no_index(disk));
    if (std::exchange(name, *newest) == *newest)
      return fail(PSET_SYSTEM_ERROR, "{}, though it is listed", text.error().message);
    text = disk.read(path_of(name.value_or(IndexName())));
  }
  PSET_ASSERT(name.has_value());
  const Result<Catalog> catalog = text.and_then(parse_index);
  if (!catalog)
    return fail(catalog.error().status, "{}: {}", path_of(*name), catalog.error().message);
  return Findings{*name, checksum_of(*text), catalog->list};
}

Result<> check_listed(Disk& disk, const std::string& folder, const std::string& name) {
  for (const auto& [above, below] :
       {std::pair<std::string, std::string>{".", folder}, {folder, name}}) {
    disk.refresh(above);
    const Result<Names> names = disk.list(above);
    if (!names) return tl::unexpected(names.error());
    if (std::ranges::count(*names, below) == 0)
      return fail(kDamaged, "{}/{} is missing", folder, name);
  }
  return {};
}

Result<Manifest> read_manifest(Disk& disk, const Flushed& checkpoint) {
  const std::string path = checkpoint.folder + "/" + kManifestName;
  Result<std::string> text = disk.read(path);
  if (!text && text.error().status == PSET_NOT_FOUND) {
    text = check_listed(disk, checkpoint.folder, kManifestName).and_then([&] {
      return disk.read(path);
    });
  }
  if (text && checksum_of(*text) != checkpoint.manifest)
    return fail(kDamaged, "{} has a wrong checksum", path);
  Result<Manifest> manifest = text.and_then(parse_manifest);
  if (manifest && (manifest->ranks != checkpoint.ranks || manifest->number != checkpoint.number))
    return fail(kDamaged, "{} is of another checkpoint", path);
  return manifest;
}

Result<> check_tenure(Disk& disk, const Tenure& tenure) {
  const Result<uint64_t> last = last_run(disk);
  if (!last) return tl::unexpected(last.error());
  const Result<bool> is_held = holds(disk, tenure.job, tenure.run);
  if (!is_held) return tl::unexpected(is_held.error());
  if (!*is_held) {
    return fail(PSET_SYSTEM_ERROR, "it lacks this job's {}; it was removed, or is not shared",
                path_of_run(tenure.run));
  }
  return *last > tenure.run ? overtaken(*last) : Result<>();
}

Result<> check_index(Disk& disk, IndexName name, const std::string& checksum) {
  // The listing comes first, since this node may have cached that the name is missing.
  const std::optional<IndexName> newest = newest_name(disk).value_or(std::nullopt);
  const Result<std::string> text = disk.read(path_of(name));
  if (!text && text.error().status != PSET_NOT_FOUND) return tl::unexpected(text.error());
  if (text && checksum_of(*text) == checksum) return {};
  return fail(!text && newest > name ? kChanged : PSET_SYSTEM_ERROR,
              "it lacks the {} that rank 0's node sees; all nodes must share it", path_of(name));
}

// Files also go missing when the mount does, or when an earlier job prunes them. Such a job removes
// the index first.
Result<Findings> read_chosen(Disk& disk, const Restore& task,
                             const std::function<Result<Findings>()>& read) {
  const auto sees_index = [&] { return check_index(disk, task.index, task.checksum); };
  if (const Result<> sees = sees_index(); !sees) return tl::unexpected(sees.error());
  Result<Findings> found = task.checkpoint ? read() : Findings();
  if (found) return found;
  if (found.error().status == kOutage) found.error().status = kUnreadable;
  return sees_index().and_then([&] { return found; });
}

// A job that has its run must find that again, or an emptied folder would pass for a new one. Only
// entries that its log has lost, or a resume that did not end, can have given it a later run.
Result<Findings> survey(Disk& disk, const Survey& task) {
  const Tenure& tenure = task.tenure;
  const Result<uint64_t> last = last_run(disk);
  if (!last) return tl::unexpected(last.error());
  if (tenure.run != 0) {
    const Result<bool> has_later = *last > tenure.run ? holds(disk, tenure.job, *last) : false;
    const Result<> held = has_later.and_then([&](bool has) {
      return check_tenure(disk, {tenure.job, has ? *last : tenure.run});
    });
    if (!held) return tl::unexpected(held.error());
  }
  Result<Findings> found = read_newest_index(disk);
  if (!found && found.error().status == PSET_NOT_FOUND && tenure.run == 0)
    found = begin_folder(disk, tenure.job);
  if (!found) return found;
  const Result<std::optional<Flushed>> rescued = adopt_rescued(disk, *found);
  if (!rescued) return tl::unexpected(rescued.error());
  if (const std::optional<Flushed>& one = *rescued) found->list.insert(found->list.begin(), *one);
  const bool keeps_run = !*rescued && tenure.run != 0 && *last == tenure.run && !task.has_skipped &&
                         found->index < task.next;
  found->run = keeps_run ? tenure.run : std::max(*last, found->index.run) + 1;
  return found;
}

Result<Findings> adopt(Disk& disk, const Adopt& task) {
  const Tenure& tenure = task.tenure;
  const Result<bool> taken = disk.publish(path_of_run(tenure.run), tenure.job + "\n");
  if (!taken) return tl::unexpected(taken.error());
  if (!*taken) return fail(kChanged, "another job has taken {}", path_of_run(tenure.run));
  return newest_name(disk)
      .and_then([&](std::optional<IndexName> newest) -> Result<> {
        if (newest != task.newest && newest != task.name)
          return fail(kChanged, "a newer index has been written");
        return check_tenure(disk, tenure);
      })
      .and_then([&] { return write_index(disk, tenure, task.name, task.list); })
      .map([] { return Findings(); });
}

Result<Findings> commit(Disk& disk, const CommitFlush& task) {
  std::vector<Flushed> list = task.list;
  Flushed& fresh = list.at(0);
  if (const Result<> held = check_tenure(disk, task.tenure); !held)
    return tl::unexpected(held.error());
  // A node that has lost its claim may have left a file, which `tar -x` must not be given.
  for (const std::string& name : disk.list(fresh.folder).value_or(Names())) {
    if (name.ends_with(".tar") && std::ranges::count(task.files, name, &TarFile::name) == 0)
      disk.remove(fresh.folder + "/" + name);
  }
  for (const TarFile& file : task.files) {
    const std::string path = fresh.folder + "/" + file.name;
    if (disk.size_of(path) != file.bytes)
      return fail(PSET_SYSTEM_ERROR, "{} is not as its node has written it", path);
  }
  const std::string manifest = format_manifest({fresh.number, fresh.ranks, task.files});
  fresh.manifest = checksum_of(manifest);
  return disk.publish(fresh.folder + "/" + kManifestName, manifest)
      .and_then([&](bool is_ours) -> Result<> {
        if (!is_ours) return fail(PSET_SYSTEM_ERROR, "{} has another manifest", fresh.folder);
        return write_index(disk, task.tenure, task.name, list).map_error(as_linked);
      })
      .map([&] { return Findings{.checksum = fresh.manifest}; });
}

Result<Findings> relist(Disk& disk, const Relist& task) {
  return check_tenure(disk, task.tenure)
      .and_then([&] { return write_index(disk, task.tenure, task.name, task.list); })
      .map([] { return Findings(); });
}

// Every later index is made from this one's list, or adds folders with higher names, or a rescue
// folder of this run.
Result<Findings> prune(Disk& disk, const Prune& task) {
  if (const Result<> held = check_tenure(disk, task.tenure); !held)
    return tl::unexpected(held.error());
  for (const std::string& name : disk.list(kIndexFolder).value_or(Names())) {
    if (const std::optional<IndexName> index = parse_index_name(name); index && *index < task.name)
      disk.remove(path_of(*index));
  }
  for (const std::string& name : disk.list(".").value_or(Names())) {
    const std::optional<IndexName> index = parse_folder_name(name);
    if (index && *index < task.name && !lists(task.list, name) &&
        !parse_rescue_folder(task.name.run, name)) {
      disk.remove(name);
    }
  }
  return Findings();
}

// Every writer does this, so that none begins while another is still making the room. Mostly there
// is nothing to remove, and it takes two listings.
void make_room(Disk& disk, const WriteShare& task) {
  const std::optional<IndexName> own = parse_folder_name(task.folder);
  std::map<IndexName, std::string> leftovers;
  for (const std::string& folder : disk.list(".").value_or(Names())) {
    const std::optional<IndexName> name = parse_folder_name(folder);
    if (const std::optional<CheckpointId> rescued = parse_rescue_folder(task.tenure.run, folder)) {
      if (*rescued <= task.flushed || task.may_lack_room)
        remove_rescued(disk, folder, own.value_or(IndexName()).serial);
    } else if (name && name < own && !lists(task.earlier.list, folder)) {
      leftovers.emplace(*name, folder);
    }
  }
  if (!leftovers.empty() && leftovers.begin()->first < task.earlier.name)
    std::ignore = prune(disk, task.earlier);
  for (const auto& [name, folder] : leftovers) {
    if (name > task.earlier.name) remove_failed(disk, task.tenure, name, folder);
  }
  remove_lapsed(disk, task);
}

}  // namespace pset::flush
