// A folder that the user has named for results. It may lie on a file system that others share, and
// the folders above it may be theirs. own_folder.hpp has the stricter rules for a daemon's folder.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/descriptor.hpp"

namespace pset {

// A crash may leave a file or a folder whose name begins so.
constexpr std::string_view kDraftPrefix = ".draft-";

// It is held open, so whoever owns a folder above it can't put another in its place.
class OutputFolder {
 public:
  // A folder that is missing: every path in it gives ENOENT.
  OutputFolder() = default;

  // Fails with PSET_NOT_FOUND if there is none. Fails with PSET_BAD_ARGUMENT if another user owns
  // it or could have chosen it by a link, or if all users can write to it. On a file system that
  // shows one owner for all files, that owner counts as this user.
  [[nodiscard]] static Result<OutputFolder> open(const std::filesystem::path& name);
  // The same, after making it with mode 0700 if it is missing. The folder above it must exist.
  [[nodiscard]] static Result<OutputFolder> make(const std::filesystem::path& name);
  // For reading only, so it may be anybody's.
  [[nodiscard]] static Result<OutputFolder> open_to_read(const std::filesystem::path& name);

  // It leads to this very folder, in this process, for as long as this object lives.
  [[nodiscard]] std::filesystem::path path() const;
  // The error with the folder's name in the place of path().
  [[nodiscard]] Error explain(Error error) const;

 private:
  OutputFolder(Descriptor folder, std::filesystem::path name)
      : folder_(std::move(folder)), name_(std::move(name)) {}

  Descriptor folder_;
  std::filesystem::path name_;
};

// The error that errno holds after a call to a file system. Its status is PSET_UNREACHABLE if a
// server or a device has failed, which may pass by itself, and otherwise PSET_SYSTEM_ERROR.
[[nodiscard]] tl::unexpected<Error> fail_on_disk(std::string_view action);

// Makes it durably, unless it is there. Unlike chmod, this keeps a project's group.
[[nodiscard]] Result<> make_synced_folder(const std::filesystem::path& folder, mode_t mode);
// A name beside `target` that nobody else uses.
[[nodiscard]] std::filesystem::path draft_beside(const std::filesystem::path& target);
[[nodiscard]] Result<> write_all(const Descriptor& file, std::string_view bytes,
                                 const std::string& name);
// NFS may report a full disk only at either step.
[[nodiscard]] Result<> sync_and_close(Descriptor file, const std::string& name);
[[nodiscard]] Result<> sync_folder(const std::filesystem::path& folder);
[[nodiscard]] std::string random_word();

}  // namespace pset
