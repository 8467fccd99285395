#include "fence/parts.hpp"

#include "base/fixed.hpp"

namespace pset::fence {
namespace {

constexpr size_t kLengthAt = 4;
constexpr size_t kBytesAt = 8;

}  // namespace

std::string write_part(const Part& part) {
  std::string written;
  append_fixed(written, part.node.value);
  append_fixed(written, static_cast<uint32_t>(part.bytes.size()));
  return written.append(part.bytes);
}

Result<std::vector<Part>> read_parts(std::string_view result) {
  std::vector<Part> parts;
  while (!result.empty()) {
    const size_t length = result.size() < kBytesAt ? 0 : load_fixed<uint32_t>(result, kLengthAt);
    if (result.size() < kBytesAt + length) {
      return fail(PSET_BAD_ARGUMENT, "a fence's result is cut short");
    }
    parts.push_back({NodeId(load_fixed<uint32_t>(result)), result.substr(kBytesAt, length)});
    result.remove_prefix(kBytesAt + length);
  }
  return parts;
}

}  // namespace pset::fence
