// A world's folder on a file system that all nodes share.
#pragma once

#include <filesystem>

#include "base/descriptor.hpp"
#include "flush/disk.hpp"
#include "flush/helper/progress.hpp"

namespace pset::flush {

class PosixDisk : public Disk {
 public:
  PosixDisk(std::filesystem::path root, Progress progress)
      : root_(std::move(root)), progress_(std::move(progress)) {}

  [[nodiscard]] const std::filesystem::path& root() const { return root_; }
  [[nodiscard]] const Progress& progress() const { return progress_; }
  // Makes DIR, DIR/WORLD and the folders in it, unless they are there. DIR's parent must exist,
  // since it may be a mount that is missing. Fails if another user could write in the folder.
  [[nodiscard]] Result<> prepare() const;
  // Makes a folder in the root, durably, unless it is there.
  [[nodiscard]] Result<> make(const std::string& folder) const;

  [[nodiscard]] Result<std::vector<std::string>> list(const std::string& folder) override;
  [[nodiscard]] Result<std::string> read(const std::string& path) override;
  [[nodiscard]] Result<uint64_t> size_of(const std::string& path) override;
  [[nodiscard]] Result<bool> publish(const std::string& path, const std::string& bytes) override;
  void remove(const std::string& path) override;

  // It must be a plain file.
  [[nodiscard]] Result<Descriptor> open_file(const std::string& path) const;

 private:
  std::filesystem::path root_;
  Progress progress_;
};

[[nodiscard]] Result<> write_all(const Descriptor& file, std::string_view bytes,
                                 const std::string& name);
// NFS may report a full disk only at either step.
[[nodiscard]] Result<> sync_and_close(Descriptor file, const std::string& name);
[[nodiscard]] Result<> sync_folder(const std::filesystem::path& folder);
[[nodiscard]] std::string random_word();

}  // namespace pset::flush
