// A folder of flushed checkpoints. Its parsers are safe on any bytes, even with right checksums,
// and no tar file makes anything outside its rank's folder.
#include <sys/mman.h>

#include <fstream>

#include "flush/helper/posix_disk.hpp"
#include "flush/helper/tar_reader.hpp"
#include "flush/helper/tar_writer.hpp"
#include "fuzz/dice.hpp"
#include "keep/folder.hpp"

using namespace pset;
using namespace pset::flush;

namespace {

namespace fs = std::filesystem;

constexpr size_t kBlockBytes = 512;

void ignore_progress() {}

// What pset writes for one rank.
struct Sample {
  Sample() {
    fs::create_directories(root / "rank/deep");
    std::ofstream(root / "rank/deep/state") << "some bytes";
    std::ofstream(root / "rank" / std::string(200, 'x')) << "more";
    const SavedRole role{"ocean", {0, {{7, 1}}, {5, 7}}};
    file = write_tar(root / "0.tar", {{0, root / "rank", {role}}}, ignore_progress).value();
    bytes = PosixDisk(OutputFolder::open(root).value(), ignore_progress).read("0.tar").value();
    keep::remove_folder(root);
  }

  fs::path root = fs::temp_directory_path() / ("pset-fuzz-" + random_word());
  TarFile file;
  std::string bytes;
};

std::string spoiled(std::string text, Dice& dice) {
  while (!dice.spent()) {
    const size_t high = dice.roll();
    const size_t at = (high * 256 + dice.roll()) % text.size();
    const std::string_view piece = dice.take(1 + dice.roll(24));
    text.replace(at, std::min(piece.size(), text.size() - at), piece);
  }
  return text;
}

// libarchive would otherwise refuse nearly every changed header.
void mend_headers(std::string& tar) {
  constexpr size_t kSumOffset = 148;
  constexpr size_t kMagicOffset = 257;
  for (size_t block = 0; block + kBlockBytes <= tar.size(); block += kBlockBytes) {
    if (tar.compare(block + kMagicOffset, 5, "ustar") != 0) continue;
    tar.replace(block + kSumOffset, 8, 8, ' ');
    unsigned sum = 0;
    for (const uint8_t byte : tar.substr(block, kBlockBytes)) sum += byte;
    tar.replace(block + kSumOffset, 7, fmt::format("{:06o}", sum) + '\0');
  }
}

void read_tar(const Sample& sample, Dice& dice) {
  std::string tar = spoiled(sample.bytes, dice);
  mend_headers(tar);
  const Descriptor file(memfd_create("tar", 0));
  PSET_ASSERT(write_all(file, tar, "tar").has_value());
  TarFile expected = sample.file;
  const std::string_view members = std::string_view(tar).substr(0, expected.table_offset);
  expected.table_checksum = checksum_of(std::string_view(tar).substr(members.size()));
  std::ignore = read_table(file, expected, ignore_progress);

  const fs::path to = sample.root / "outer/last";
  fs::create_directories(to);
  std::ignore = read_rank(file, {0, 0, members.size(), checksum_of(members)}, to, ignore_progress);
  std::error_code too_long;
  for (const fs::path& path : fs::recursive_directory_iterator(sample.root)) {
    PSET_ASSERT(path == to.parent_path() || path.string().starts_with(to.string()));
    PSET_ASSERT(!fs::is_symlink(path, too_long));
  }
  keep::remove_folder(sample.root);
}

void read_index(Dice& dice) {
  const std::string whole = format_index({"job", {{"8.3.41-1200-k3f9q2", 1200, 6, "sum"}}});
  std::string body = spoiled(whole.substr(0, whole.rfind('{')), dice);
  body += fmt::format("{{\"checksum\":\"{}\"}}\n", checksum_of(body));
  if (const Result<Catalog> catalog = parse_index(body)) {
    PSET_ASSERT(parse_index(format_index(*catalog)).value().list == catalog->list);
    for (const Flushed& one : catalog->list) PSET_ASSERT(one.folder.find('/') == std::string::npos);
  }
}

}  // namespace

PSET_FUZZER(bytes) {
  static const Sample sample;
  std::ignore = parse_index(bytes);
  std::ignore = parse_folder_name(bytes);
  Dice dice(bytes);
  const unsigned kind = dice.roll(3);
  if (kind == 0) return read_index(dice);
  if (kind == 1) return read_tar(sample, dice);
  if (const Result<Manifest> manifest =
          parse_manifest(spoiled(format_manifest({1200, 1, {sample.file}}), dice))) {
    PSET_ASSERT(parse_manifest(format_manifest(*manifest)).value().ranks == manifest->ranks);
  }
}
