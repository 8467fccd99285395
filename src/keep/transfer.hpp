// What launchers ask of each other. A link carries one request.
#pragma once

#include <filesystem>

#include "keep/link.hpp"
#include "keep/machine.hpp"

namespace pset::keep {

// The caller sends a folder, and gets a Receipt.
struct Put {
  Version world;
  Part part;
  std::optional<Message> verdict;  // as in Copy
  PSET_FIELDS(world, part, verdict)
};

// The caller is sent a folder, or else the link closes.
struct Get {
  Part part;
  PSET_FIELDS(part)
};

using Request = std::variant<Put, Get, Message>;

struct Receipt {
  std::string failure;  // empty if the copy is in place
  PSET_FIELDS(failure)
};

// With `known`, files that have changed since it was taken are refused at both ends.
[[nodiscard]] Result<Checksum> send_folder(Link& link, const std::filesystem::path& folder,
                                           std::optional<Checksum> known);
// After a failure, `folder` may hold anything.
[[nodiscard]] Result<Checksum> receive_folder(Link& link, const std::filesystem::path& folder);

}  // namespace pset::keep
