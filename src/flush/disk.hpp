// A world's folder on disk, as far as the rules of its commit need it. Paths are relative to it.
#pragma once

#include <string>
#include <vector>

#include "base/result.hpp"

namespace pset::flush {

// A call fails with PSET_NOT_FOUND if the path is not there, with kOutage if a server or a device
// has failed, and otherwise with PSET_SYSTEM_ERROR.
class Disk {
 public:
  Disk() = default;
  Disk(const Disk&) = delete;
  Disk& operator=(const Disk&) = delete;
  virtual ~Disk() = default;

  // Makes this node forget what it has cached of a folder's names.
  virtual void refresh(const std::string& /*folder*/) {}
  // The names in a folder. Those of the runs and the indexes are always refreshed first.
  [[nodiscard]] virtual Result<std::vector<std::string>> list(const std::string& folder) = 0;
  [[nodiscard]] virtual Result<std::string> read(const std::string& path) = 0;
  [[nodiscard]] virtual Result<uint64_t> size_of(const std::string& path) = 0;
  // Makes a durable file that appears whole. It never replaces one: false if one has other bytes.
  [[nodiscard]] virtual Result<bool> publish(const std::string& path, const std::string& bytes) = 0;
  // A folder goes with the files in it. What can't be removed stays.
  virtual void remove(const std::string& path) = 0;
};

}  // namespace pset::flush
