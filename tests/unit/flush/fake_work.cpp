#include "fake_work.hpp"

#include <stdexcept>

#include "base/overloaded.hpp"
#include "flush/rescue.hpp"

namespace pset::flush {
namespace {

Result<TarFile> write_tar(Disk& disk, const Lineage& bytes, const std::string& folder,
                          const std::string& name, const std::vector<RankFolder>& ranks) {
  TarFile file{name, {}, bytes.size(), 0, "none"};
  for (const RankFolder& rank : ranks) append(file.ranks, rank.rank);
  return disk.publish(folder + "/" + name, bytes).and_then([&](bool is_ours) -> Result<TarFile> {
    if (is_ours) return file;
    return fail(PSET_SYSTEM_ERROR, "it exists");
  });
}

Result<Findings> write_share(Disk& disk, const WriteShare& task, const Lineage& bytes) {
  return check_tenure(disk, task.tenure)
      .map([&] { make_room(disk, task); })
      .and_then([&] { return write_tar(disk, bytes, task.folder, task.name, task.ranks); })
      .map([](const TarFile& file) { return Findings{.file = file}; });
}

}  // namespace

Result<Findings> read_rank(Disk& disk, const Flushed& checkpoint, uint32_t rank) {
  return read_manifest(disk, checkpoint)
      .and_then([&](const Manifest& manifest) -> Result<Findings> {
        const auto has_rank = [&](const TarFile& file) {
          return std::ranges::count(expand(file.ranks), rank) > 0;
        };
        const Result<std::string> bytes = disk.read(
            checkpoint.folder + "/" + std::ranges::find_if(manifest.files, has_rank)->name);
        if (bytes) return Findings{.checksum = *bytes};
        return fail(bytes.error().status == PSET_NOT_FOUND ? kDamaged : PSET_SYSTEM_ERROR,
                    "unread");
      });
}

SteppedTask::Work work_for(const Task& task, const FlushState& log,
                           const std::map<CheckpointId, Lineage>& lineages) {
  using Work = SteppedTask::Work;
  const auto bind = [](auto procedure, auto own) -> Work {
    return [=](Disk& disk) { return procedure(disk, own); };
  };
  return std::visit(
      Overloaded{
          [&](const Survey& own) { return bind(survey, own); },
          [&](const Adopt& own) { return bind(adopt, own); },
          [&](const CommitFlush& own) { return bind(flush::commit, own); },
          [&](const Relist& own) { return bind(relist, own); },
          [&](const Prune& own) { return bind(prune, own); },
          [&](const WriteShare& own) -> Work {
            const Lineage bytes = lineages.at(log.open.value_or(OpenFlush()).commit.id);
            return [=](Disk& disk) { return write_share(disk, own, bytes); };
          },
          [&](const Rescue& own) -> Work {
            return [own, bytes = lineages.at(own.id)](Disk& disk) {
              return rescue(disk, own, std::bind_front(write_tar, std::ref(disk), bytes));
            };
          },
          [&](const Restore& own) -> Work {
            return [=](Disk& disk) {
              const auto read = [&] {
                return read_rank(disk, own.checkpoint.value(), own.ranks[0].rank);
              };
              return read_chosen(disk, own, read).map([&](const Findings& found) {
                return Findings{.checksum = found.checksum, .run = own.only_checks ? 0 : kRead};
              });
            };
          },
          [&](const Discard& own) -> Work {
            return [=](Disk& disk) {
              for (const std::string& name : own.names) disk.remove(own.folder + "/" + name);
              return Result<Findings>();
            };
          },
          [](const auto& /*offline*/) -> Work { throw std::logic_error("an unknown task"); }},
      task);
}

}  // namespace pset::flush
