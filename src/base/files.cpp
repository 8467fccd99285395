#include "base/files.hpp"

#include <array>
#include <cerrno>
#include <cstdio>
#include <memory>
#include <system_error>

namespace pset {
namespace {

constexpr std::string_view kUtf8Mark = "\xEF\xBB\xBF";

Result<std::string> read_bytes(const std::filesystem::path& path, size_t limit_bytes) {
  const auto unreadable = [&] {
    const std::string cause = std::generic_category().message(errno);
    return fail(PSET_BAD_ARGUMENT, "can't read {}: {}", path.string(), cause);
  };
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file) return unreadable();
  std::string bytes;
  std::array<char, 4096> block{};
  while (const size_t count = std::fread(block.data(), 1, block.size(), file.get())) {
    bytes.append(block.data(), count);
    if (bytes.size() > limit_bytes) {
      return fail(PSET_BAD_ARGUMENT, "{} is longer than {} bytes", path.string(), limit_bytes);
    }
  }
  if (std::ferror(file.get()) != 0) return unreadable();
  return bytes;
}

}  // namespace

Result<std::string> read_text_file(const std::filesystem::path& path, size_t limit_bytes) {
  Result<std::string> text = read_bytes(path, limit_bytes);
  if (!text) return text;
  if (text->starts_with("\xFF\xFE") || text->starts_with("\xFE\xFF")) {
    return fail(PSET_BAD_ARGUMENT, "{} is in UTF-16; save it as UTF-8", path.string());
  }
  if (text->find('\0') != std::string::npos) {
    return fail(PSET_BAD_ARGUMENT, "{} holds zero bytes, so it is binary or in UTF-16, not UTF-8",
                path.string());
  }
  if (text->find('\r') != std::string::npos && text->find('\n') == std::string::npos) {
    return fail(PSET_BAD_ARGUMENT, "{} ends its lines with CR alone; save it with LF or CRLF",
                path.string());
  }
  if (text->starts_with(kUtf8Mark)) text->erase(0, kUtf8Mark.size());
  return text;
}

}  // namespace pset
