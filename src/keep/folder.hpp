// A rank's files as a series of pieces: a listing, and then the files' bytes. Its checksum covers
// all but their times, and is the same on every node. It is the sum of a hash of the listing and
// one of each piece, so several streams can each carry a span of the pieces.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/codec.hpp"

namespace pset::keep {

constexpr size_t kMaxEntries = 10'000;
constexpr size_t kPieceBytes = 128 << 10;

struct Listing {
  struct Entry {
    std::string path;  // within the folder
    uint32_t mode = 0;
    uint64_t size = 0;
    // When it was last modified. A program may go by that to pick its newest restart file.
    int64_t seconds = 0;
    int64_t nanoseconds = 0;
    uint64_t inode = 0;  // only where it was listed
    [[nodiscard]] bool valid() const;
    PSET_FIELDS(path, mode, size, seconds, nanoseconds)
  };
  std::vector<Entry> entries;  // sorted, so a folder comes before what it holds

  [[nodiscard]] uint64_t bytes() const;
  // The memory that the files take in /dev/shm: whole pages, and the kernel's records.
  [[nodiscard]] uint64_t footprint() const;
  // Each file is cut into pieces of kPieceBytes, and a last that may be shorter.
  [[nodiscard]] uint64_t pieces() const;
  // The listing's own share of the folder's checksum.
  [[nodiscard]] uint64_t checksum() const;
  PSET_FIELDS(entries)
};

// Pieces of a listing's files, which are numbered from 0.
struct Span {
  uint64_t first = 0;
  uint64_t end = 0;
  PSET_FIELDS(first, end)
};

[[nodiscard]] Result<Listing> list_folder(const std::filesystem::path& folder);
// Fails with PSET_BAD_ARGUMENT if it holds more than `limit_bytes`, anything but files and folders,
// a hard link, or a file that is open for writing, whose end may still be in a program's buffer.
// A file of `lender` that has been moved out of `last` is no link, though parts have names for it.
// If it has another name than that in `lender`, a copy takes its place.
[[nodiscard]] Result<Listing> list_finished(const std::filesystem::path& folder,
                                            uint64_t limit_bytes,
                                            const std::filesystem::path& lender = {});
// Makes `to`, and leaves `from` empty. It moves the files one by one, so that a program whose
// working directory is in `from` can't write among them. A failure changes nothing.
[[nodiscard]] Result<> move_files(const Listing& listing, const std::filesystem::path& from,
                                  const std::filesystem::path& to);
// Makes `to`, with a hard link to each file. Moving or removing those does no harm to `from`.
[[nodiscard]] Result<> link_files(const std::filesystem::path& from,
                                  const std::filesystem::path& to);

using Sink = std::function<Result<>(std::string_view piece)>;
using Source = std::function<Result<std::string_view>()>;

// Returns the span's share of the checksum.
[[nodiscard]] Result<uint64_t> read_span(const std::filesystem::path& folder,
                                         const Listing& listing, Span span, const Sink& sink);
// Both return the checksum.
[[nodiscard]] Result<uint64_t> read_folder(const std::filesystem::path& folder, const Sink& sink);
[[nodiscard]] inline Result<uint64_t> checksum_folder(const std::filesystem::path& folder) {
  return read_folder(folder, [](std::string_view /*piece*/) { return Result<>(); });
}
// Whether its error shows that files are gone or changed. Otherwise another try may work.
[[nodiscard]] bool is_damage(const Error& error);

// A copy is made by these three in turn. Several threads may write spans at once.
[[nodiscard]] Result<> begin_copy(const std::filesystem::path& folder, const Listing& listing);
// It takes every piece even if it can't write, so the sender can be told why.
[[nodiscard]] Result<> write_span(const std::filesystem::path& folder, const Listing& listing,
                                  Span span, const Source& source);
[[nodiscard]] Result<> finish_copy(const std::filesystem::path& folder, const Listing& listing);

[[nodiscard]] Result<> make_folder(const std::filesystem::path& folder);
// With all that it holds, if it is there.
void remove_folder(const std::filesystem::path& folder);

}  // namespace pset::keep
