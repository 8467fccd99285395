// A file that a daemon holds open and appends to, while others may remove, replace or overwrite it.
#pragma once

#include <filesystem>
#include <string>

#include "base/descriptor.hpp"

namespace pset {

// Makes `bytes` the durable end of the file, from `offset` on. The file is made if need be.
[[nodiscard]] Result<Descriptor> replace_tail(const std::filesystem::path& path, uint64_t offset,
                                              std::string_view bytes);
// Writes `bytes` at `offset`, and syncs the file.
[[nodiscard]] Result<> write_durably(const Descriptor& file, const std::filesystem::path& path,
                                     uint64_t offset, std::string_view bytes);
[[nodiscard]] Descriptor open_to_write(const std::filesystem::path& path, int flags = 0);

// A draft replaces its file in one step, so a crash leaves the old file or the whole new one.
[[nodiscard]] std::filesystem::path draft_of(const std::filesystem::path& path);
[[nodiscard]] Result<> rename_draft(const std::filesystem::path& path);
// Gives the file a second name, and returns that. A repair that failed may have done so already.
[[nodiscard]] Result<std::filesystem::path> keep_aside(const std::filesystem::path& path);
// The same, if there is such a file, and takes away its first name.
[[nodiscard]] Result<> move_aside(const std::filesystem::path& path);

class HeldFile {
 public:
  // Cuts the file to `size`, and syncs it and its name. Its first `end` bytes will never change.
  [[nodiscard]] static Result<HeldFile> open(std::filesystem::path path, uint64_t size,
                                             uint64_t end);

  // Writes `bytes` at `offset`, and syncs the file.
  [[nodiscard]] Result<> write(uint64_t offset, std::string_view bytes) const {
    return write_durably(file_, path_, offset, bytes);
  }
  [[nodiscard]] Result<> cut_back() const;
  // These bytes have been written at the end, and will never change either.
  void extend(std::string_view bytes);

  // Whether the open file still ends as it was left, and was not cut short or overwritten.
  [[nodiscard]] Result<bool> is_intact() const;
  // Whether a daemon that started now would find the open file.
  [[nodiscard]] bool is_in_place() const;
  // Copies the open file to its path, and goes on in the copy. So does `reader`, if there is one.
  // The directory must exist.
  [[nodiscard]] Result<> put_back(const Descriptor* reader);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] uint64_t end() const { return end_; }

 private:
  HeldFile(std::filesystem::path path, Descriptor file, uint64_t end)
      : path_(std::move(path)), file_(std::move(file)), end_(end) {}

  // Less than `length` bytes, if the file is shorter.
  [[nodiscard]] Result<std::string> read_ending(uint64_t length) const;

  std::filesystem::path path_;
  Descriptor file_;
  uint64_t end_;
  std::string ending_;  // the last bytes before end_
  bool named_ = true;   // durably
};

}  // namespace pset
