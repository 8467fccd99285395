// Users' text on its way to a terminal or a shell.
#pragma once

#include <string>
#include <string_view>

namespace pset {

// With `\xNN` for each byte of a control character, and for each that is not part of UTF-8.
[[nodiscard]] std::string printable(std::string_view text);
// As one word for a POSIX shell.
[[nodiscard]] std::string shell_word(std::string_view text);

}  // namespace pset
