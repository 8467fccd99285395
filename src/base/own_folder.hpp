// Folders that other users can't tamper with, and the small files in them.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/descriptor.hpp"

namespace pset {

// Fails with PSET_NOT_FOUND if there is none, and with PSET_BAD_ARGUMENT if another user owns it or
// the link to it, or if all users can write to it. Its name may be another's at any time, so reach
// its files through the descriptor.
[[nodiscard]] Result<Descriptor> open_own_folder(const std::filesystem::path& dir);
// The same, but its group must not be able to write either. It is then closed to all others.
[[nodiscard]] Result<Descriptor> open_private_folder(const std::filesystem::path& dir);
// Those that exist, along the path as it is written and as its links lead.
[[nodiscard]] std::vector<std::pair<std::filesystem::path, struct stat>> folders_above(
    const std::filesystem::path& dir);
// Fails with PSET_BAD_ARGUMENT if any user can put another folder in the place of `dir`, or in the
// place of one on the way there.
[[nodiscard]] Result<> check_folders_above(const std::filesystem::path& dir);

// A file of mode 0600 in an open folder, never through a link.
[[nodiscard]] Descriptor open_in(const Descriptor& folder, std::string_view name, int flags);
// Readers see the old file or the whole new one. It is not synced.
[[nodiscard]] Result<> replace_in(const Descriptor& folder, std::string_view name,
                                  std::string_view bytes);
// The same with a symbolic link that has this text. Under 60 bytes, it needs no room on the disk.
[[nodiscard]] bool replace_by_link(const Descriptor& folder, std::string_view name,
                                   const std::string& text);
// Its first 64 KiB.
[[nodiscard]] Result<std::string> read_small_file(const Descriptor& file, std::string_view name);

}  // namespace pset
