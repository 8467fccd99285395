#include "flush/helper/checkpoint_reader.hpp"

#include "flush/commit.hpp"
#include "flush/helper/tar_reader.hpp"

namespace pset::flush {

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
    Result<Descriptor> file = disk.open_file(path);
    if (!file && file.error().status == PSET_NOT_FOUND) {
      file = check_listed(disk, checkpoint.folder, tar.name).and_then([&] {
        return disk.open_file(path);
      });
    }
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

}  // namespace pset::flush
