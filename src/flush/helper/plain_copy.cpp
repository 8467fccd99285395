#include "flush/helper/plain_copy.hpp"

#include <sys/stat.h>

#include "flush/helper/checkpoint_reader.hpp"
#include "flush/helper/tar_reader.hpp"
#include "keep/folder.hpp"

namespace pset::flush {
namespace {

namespace fs = std::filesystem;

using Fill = std::function<Result<>(const fs::path& folder)>;

// Fills a new folder, and gives that to `publish`.
Result<> through_draft(const fs::path& name, const Fill& fill, const Fill& publish) {
  Result<> done = OutputFolder::make(name).and_then([&](const OutputFolder& draft) {
    return fill(draft.path())
        .and_then([&] { return sync_folder(draft.path()); })
        .and_then([&] { return publish(draft.path()); })
        .map_error([&](const Error& error) { return draft.explain(error); });
  });
  keep::remove_folder(name);
  return done;
}

// The folder appears whole, or not at all.
Result<> make_folder(const fs::path& to, const Fill& fill) {
  const fs::path draft = fmt::format("{}{}{}", to.string(), kDraftPrefix, random_word());
  return through_draft(draft, fill, [&](const fs::path& /*held*/) -> Result<> {
    if (rename(draft.c_str(), to.c_str()) != 0) return fail_errno("make " + to.string());
    return sync_folder(to.parent_path());
  });
}

// Only whole files and ranks appear, and the draft stays in sight until all have.
Result<> fill_folder(const fs::path& to, const Fill& fill) {
  const auto move_up = [&](const fs::path& draft) -> Result<> {
    std::error_code error;
    const std::vector<fs::path> entries(fs::directory_iterator(draft, error), {});
    for (const fs::path& entry : entries) {
      if (!error) fs::rename(entry, to / entry.filename(), error);
    }
    if (!error) return {};
    for (const fs::path& entry : entries) keep::remove_folder(to / entry.filename());
    return fail(PSET_SYSTEM_ERROR, "cannot fill {}: {}", to.string(), error.message());
  };
  return through_draft(draft_beside(to / ""), fill, move_up).and_then([&] {
    return sync_folder(to);
  });
}

}  // namespace

Result<> copy_out(PosixDisk& disk, const Flushed& checkpoint, const Unpack& task) {
  std::vector<uint32_t> wanted = expand(task.ranks);
  std::ranges::sort(wanted);
  if (!wanted.empty() && wanted.back() >= checkpoint.ranks) {
    return fail(PSET_NOT_FOUND, "checkpoint {} has only {} ranks", checkpoint.number,
                checkpoint.ranks);
  }
  const auto fill = [&](const fs::path& draft) {
    return for_each_rank(
        disk, checkpoint, wanted, [&](const Descriptor& file, const TableRow& row) {
          const fs::path folder = task.flat ? draft : draft / std::to_string(row.rank);
          if (!task.flat && mkdir(folder.c_str(), S_IRWXU) != 0)
            return Result<>(fail_errno("make " + folder.string()));
          return read_rank(file, row, folder, disk.progress());
        });
  };
  std::error_code missing;
  if (!fs::exists(task.to, missing)) return make_folder(task.to, fill);
  if (!fs::is_directory(task.to, missing) || !fs::is_empty(task.to, missing))
    return fail(PSET_BAD_ARGUMENT, "{} exists, and is not an empty folder", task.to);
  return OutputFolder::open(task.to).and_then([&](const OutputFolder& to) {
    return fill_folder(to.path(), fill).map_error([&](const Error& error) {
      return to.explain(error);
    });
  });
}

}  // namespace pset::flush
