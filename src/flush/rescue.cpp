#include "flush/rescue.hpp"

#include <algorithm>
#include <map>

#include "directory/flush_state.hpp"
#include "flush/commit.hpp"

namespace pset::flush {
namespace {

constexpr std::string_view kReceiptSuffix = ".tar.json";
constexpr const char* kTombstone = "a flush has taken the place of this rescue\n";

using Names = std::vector<std::string>;

// As the receipts' names tell, so that thousands of nodes need not each read all of them.
RankRanges covered_by(Names names) {
  std::ranges::sort(names);
  RankRanges covered;
  for (const std::string& name : names) {
    if (!std::ranges::binary_search(names, name + ".json")) continue;
    covered.add(parse_ranges(name.substr(0, name.rfind('-'))).value_or(Runs()));
  }
  return covered;
}

// Several nodes may write a second copy, and a manifest has each rank once. So each has a file of
// its own, which can be left out by itself.
std::vector<std::vector<RankFolder>> shares_of(const Rescue& task, const RankRanges& covered) {
  std::vector<std::vector<RankFolder>> shares;
  for (const RankFolder& rank : task.ranks) {
    if (covered.contains(rank.rank)) continue;
    if (task.are_second_copies || shares.empty() || shares.back().back().rank + 1 != rank.rank)
      shares.emplace_back();
    shares.back().push_back(rank);
  }
  return shares;
}

// The largest come first. One whose file is no longer whole is left out.
Result<std::vector<Receipt>> read_receipts(Disk& disk, const std::string& folder,
                                           const Names& names) {
  std::vector<Receipt> receipts;
  for (const std::string& name : names) {
    if (!name.ends_with(kReceiptSuffix)) continue;
    const Result<std::string> text = disk.read(fmt::format("{}/{}", folder, name));
    if (!text && text.error().status != PSET_NOT_FOUND) return tl::unexpected(text.error());
    const Result<Receipt> receipt = text.and_then(parse_receipt);
    if (receipt && std::ranges::binary_search(names, receipt->file.name))
      receipts.push_back(*receipt);
  }
  std::ranges::stable_sort(receipts, std::greater(),
                           [](const Receipt& one) { return length(one.file.ranks); });
  return receipts;
}

std::optional<Manifest> manifest_of(int64_t number, const std::vector<Receipt>& receipts,
                                    IndexName newest) {
  if (std::ranges::none_of(receipts, [&](const Receipt& one) { return one.after >= newest; }))
    return std::nullopt;
  Manifest manifest{number, receipts[0].size};
  RankRanges covered;
  for (const Receipt& receipt : receipts) {
    if (receipt.size != manifest.ranks || covered.contains_any(receipt.file.ranks)) continue;
    covered.add(receipt.file.ranks);
    manifest.files.push_back(receipt.file);
  }
  return covered.first_gap() == manifest.ranks ? std::optional(manifest) : std::nullopt;
}

// An earlier survey may have written the manifest from fewer receipts, and then that one holds.
Result<std::optional<Flushed>> adopt_folder(Disk& disk, const std::string& folder, int64_t number,
                                            IndexName newest) {
  disk.refresh(folder);
  Result<Names> names = disk.list(folder);
  if (!names && names.error().status == PSET_NOT_FOUND) return std::nullopt;
  if (!names) return tl::unexpected(names.error());
  std::ranges::sort(*names);
  const Result<std::vector<Receipt>> receipts = read_receipts(disk, folder, *names);
  if (!receipts) return tl::unexpected(receipts.error());
  const std::optional<Manifest> own = manifest_of(number, *receipts, newest);
  if (!own) return std::nullopt;
  const std::string path = folder + "/" + kManifestName;
  const Result<std::string> text =
      disk.publish(path, format_manifest(*own)).and_then([&](bool /*is_ours*/) {
        return disk.read(path);
      });
  if (!text) return tl::unexpected(text.error());
  const Result<Manifest> manifest = parse_manifest(*text);
  if (!manifest) return std::nullopt;
  for (const std::string& name : *names) {
    if (name.ends_with(".tar") && std::ranges::count(manifest->files, name, &TarFile::name) == 0)
      disk.remove(fmt::format("{}/{}", folder, name));
  }
  return Flushed{folder, number, manifest->ranks, checksum_of(*text)};
}

// A flush may have written its index just before the majority was lost.
bool is_listed(CheckpointId id, const Findings& newest) {
  if (newest.list.empty() || newest.list[0].number != id.number) return false;
  return parse_folder_name(newest.list[0].folder) >= IndexName{newest.index.run, id.version};
}

}  // namespace

std::string rescue_folder(uint64_t run, CheckpointId id) {
  return fmt::format("{}-{}-rescue", to_string(IndexName{run, id.version}), id.number);
}

std::optional<CheckpointId> parse_rescue_folder(uint64_t run, const std::string& name) {
  const std::optional<IndexName> index = parse_folder_name(name);
  if (!index) return std::nullopt;
  const CheckpointId id{index->version, std::strtoll(&name[name.find('-') + 1], nullptr, 10)};
  return rescue_folder(run, id) == name ? std::optional(id) : std::nullopt;
}

Result<Findings> rescue(Disk& disk, const Rescue& task, const WriteTar& write) {
  const std::string folder = rescue_folder(task.tenure.run, task.id);
  Result<> done = check_tenure(disk, task.tenure);
  if (done) disk.refresh(folder);
  for (const auto& ranks : shares_of(task, covered_by(disk.list(folder).value_or(Names())))) {
    if (!done) break;
    const std::string name = fmt::format("{}-{}-{}.{}.tar", ranks.front().rank, ranks.back().rank,
                                         task.after.serial, task.word);
    done = write(folder, name, ranks)
               .and_then([&](const TarFile& file) {
                 return disk.publish(fmt::format("{}/{}.json", folder, name),
                                     format_receipt({task.size, task.after, file}));
               })
               .map([](bool /*is_ours*/) {});
    if (!done) disk.remove(fmt::format("{}/{}", folder, name));
  }
  return done.map([] { return Findings(); });
}

Result<std::optional<Flushed>> adopt_rescued(Disk& disk, const Findings& newest) {
  disk.refresh(".");
  const Result<Names> names = disk.list(".");
  if (!names) return tl::unexpected(names.error());
  std::map<CheckpointId, std::string, std::greater<>> folders;
  for (const std::string& name : *names) {
    if (const auto id = parse_rescue_folder(newest.index.run, name)) folders[*id] = name;
  }
  for (const auto& [id, folder] : folders) {
    if (is_listed(id, newest)) break;
    auto adopted = adopt_folder(disk, folder, id.number, newest.index);
    if (!adopted || *adopted) return adopted;
  }
  return std::nullopt;
}

void remove_rescued(Disk& disk, const std::string& folder, uint64_t serial) {
  const auto is_later = [&](const std::string& name) {
    return std::strtoull(&name[name.rfind('-') + 1], nullptr, 10) >= serial;
  };
  const Result<Names> names = disk.list(folder);
  if (!names || std::ranges::any_of(*names, is_later)) return;
  if (disk.publish(folder + "/" + kManifestName, kTombstone) == true) disk.remove(folder);
}

}  // namespace pset::flush
