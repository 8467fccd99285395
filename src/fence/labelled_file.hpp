// All that crosses DIR/fence.sock: anonymous files, each with a label. So neither end ever waits
// for the other to read, and a result is in a node's memory once.
//
// A client sends an encoded Give. The daemon answers with the result, labelled with the fence's
// number, or with an encoded admin::Failure.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/descriptor.hpp"

namespace pset::fence {

constexpr std::string_view kSocketName = "fence.sock";
constexpr uint32_t kFailureLabel = UINT32_MAX;

struct LabelledFile {
  uint32_t label = 0;
  Descriptor file;
};

// A labelled file whose file holds `bytes`.
[[nodiscard]] Result<LabelledFile> wrap(uint32_t label, std::string_view bytes);
// Its file's bytes, of which there must be no more than a Give can need.
[[nodiscard]] Result<std::string> unwrap(const LabelledFile& labelled);

// Both fail with PSET_UNREACHABLE if the peer has gone.
[[nodiscard]] Result<> send_labelled_file(int socket, uint32_t label, const Descriptor& file);
// Nothing if none has come.
[[nodiscard]] Result<std::optional<LabelledFile>> receive_labelled_file(int socket);

}  // namespace pset::fence
