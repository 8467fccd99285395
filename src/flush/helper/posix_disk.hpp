// A world's folder on a file system that all nodes share.
#pragma once

#include "base/output_folder.hpp"
#include "flush/disk.hpp"
#include "flush/helper/progress.hpp"

namespace pset::flush {

class PosixDisk : public Disk {
 public:
  // The folder must outlive it.
  PosixDisk(const OutputFolder& folder, Progress progress)
      : root_(folder.path()), progress_(std::move(progress)) {}

  [[nodiscard]] const std::filesystem::path& root() const { return root_; }
  [[nodiscard]] const Progress& progress() const { return progress_; }
  // Makes a folder in the root, durably, unless it is there.
  [[nodiscard]] Result<> make(const std::string& folder) const;
  // Makes those for the runs and the indexes.
  [[nodiscard]] Result<> prepare() const;
  // Removes the drafts that helpers have left there long ago, when they were stopped.
  void remove_old_drafts();

  void refresh(const std::string& folder) override;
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

}  // namespace pset::flush
