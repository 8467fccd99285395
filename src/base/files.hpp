// Reading the text files that users write.
#pragma once

#include <filesystem>
#include <string>

#include "base/result.hpp"

namespace pset {

constexpr size_t kMaxTextFileBytes = size_t{16} << 20;

// The whole file, less a UTF-8 byte order mark; line ends stay as they are. Pipes work too. An
// error names the file and the cause: unreadable, too long, UTF-16, binary or CR line ends.
[[nodiscard]] Result<std::string> read_text_file(const std::filesystem::path& path,
                                                 size_t limit_bytes = kMaxTextFileBytes);

}  // namespace pset
