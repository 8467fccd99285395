// Reading DIR/log. docs/disk-format.md describes the file.
#pragma once

#include <filesystem>
#include <memory>

#include "agreement/entry.hpp"

namespace pset {

class StoredLog : public LogReader {
 public:
  // Takes no lock and changes nothing, so a daemon may be running. It shows the log as it was when
  // opened, up to any damage. Fails with PSET_NOT_FOUND if `dir` has no log.
  [[nodiscard]] static Result<std::unique_ptr<StoredLog>> open_read_only(
      const std::filesystem::path& dir);

  // Only entries through `commit` are known to be committed. It can lag a running daemon's.
  [[nodiscard]] const Recovered& state() const;
  // Empty, or where and how the file is damaged. A torn tail is no damage.
  [[nodiscard]] const std::string& damage() const;
  // From 1 to state().last.
  [[nodiscard]] Result<EntryPointer> read(Index index) override;
};

}  // namespace pset
