// A file that a daemon holds open and appends to, while others may remove, replace or overwrite it.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/descriptor.hpp"
#include "storage/file_window.hpp"

namespace pset {

[[nodiscard]] Result<> write_at(const Descriptor& file, const std::filesystem::path& path,
                                uint64_t offset, std::string_view bytes);
// The same, and syncs the file.
[[nodiscard]] Result<> write_durably(const Descriptor& file, const std::filesystem::path& path,
                                     uint64_t offset, std::string_view bytes);
// The file that `reader` has open, even if `path` no longer leads to it.
[[nodiscard]] Result<Descriptor> reopen_to_write(const Descriptor& reader,
                                                 const std::filesystem::path& path);
// An empty file that nobody else has open, in place of any other of that name.
[[nodiscard]] Result<Descriptor> make_file(const std::filesystem::path& path);

// A draft replaces its file in one step, so a crash leaves the old file or the whole new one.
[[nodiscard]] std::filesystem::path draft_of(const std::filesystem::path& path);
[[nodiscard]] Result<Descriptor> make_draft(const std::filesystem::path& path);
void discard_draft(const std::filesystem::path& path);
// A new draft of `path` with the bytes of `from`. It is not synced. Within the ranges in
// `damaged`, which are in rising order, what can't be read becomes zeros.
[[nodiscard]] Result<Descriptor> copy_to_draft(const Descriptor& from,
                                               const std::filesystem::path& path,
                                               std::span<const ByteRange> damaged = {});
[[nodiscard]] Result<> rename_draft(const std::filesystem::path& path);
// Gives the file a second name, and returns that. A repair that failed may have done so already.
[[nodiscard]] Result<std::filesystem::path> keep_aside(const std::filesystem::path& path);
// The same, if there is such a file, and takes away its first name.
[[nodiscard]] Result<> move_aside(const std::filesystem::path& path);

// A HeldFile's failure to read its own last bytes.
constexpr pset_status kUnreadableEnding = PSET_UNKNOWN;

class HeldFile {
 public:
  // Where the bytes end that never change, and the last few of them.
  struct Mark {
    uint64_t end = 0;
    std::string ending;
  };

  // Takes the file that `reader` has open, which belongs at `path`. Cuts it to `size`, and syncs it
  // and its name. Fails if it is shorter. Its first `end` bytes will never change.
  [[nodiscard]] static Result<HeldFile> open(std::filesystem::path path, const Descriptor& reader,
                                             uint64_t size, uint64_t end);

  // Writes `bytes` at `offset`, and syncs the file.
  [[nodiscard]] Result<> write(uint64_t offset, std::string_view bytes) const {
    return write_durably(file_, path_, offset, bytes);
  }
  [[nodiscard]] Result<> cut_back() const;
  // These bytes have been written at the end, and will never change either.
  void extend(std::string_view bytes);

  // Gives up what has been written since. cut_back() then removes it.
  void return_to(Mark earlier) { mark_ = std::move(earlier); }
  // Writes the last bytes again, which shows whether the disk takes writes.
  [[nodiscard]] Result<> try_writing() const {
    return write(mark_.end - mark_.ending.size(), mark_.ending);
  }

  // Whether the open file still ends as it was left, and was not cut short or overwritten.
  [[nodiscard]] Result<bool> is_intact() const;
  // Whether a daemon that started now would find the open file.
  [[nodiscard]] bool is_in_place() const;
  // Copies the open file to its path, and goes on in the copy. So does `reader`, if there is one.
  // The directory must exist. `damaged` is as for copy_to_draft().
  [[nodiscard]] Result<> put_back(const Descriptor* reader,
                                  std::span<const ByteRange> damaged = {});

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] uint64_t end() const { return mark_.end; }
  [[nodiscard]] const Mark& mark() const { return mark_; }
  [[nodiscard]] const Descriptor& descriptor() const { return file_; }

 private:
  HeldFile(std::filesystem::path path, Descriptor file, uint64_t end)
      : path_(std::move(path)), file_(std::move(file)), mark_{end} {}

  // Less than `length` bytes, if the file is shorter.
  [[nodiscard]] Result<std::string> read_ending(uint64_t length) const;

  std::filesystem::path path_;
  Descriptor file_;
  Mark mark_;
  bool named_ = true;  // durably
};

}  // namespace pset
