// A launcher's folder in /dev/shm.
//
// Every user can see its name, and can take that once a logout has removed the folder. So no path
// that ranks hold can be guessed from the name: a world's folder lies below a secret one, and the
// lasting folder, whose path shows in ranks' commands, is reached through a descriptor of ours.
// A container can't follow that, so the lasting folder's own name is secret too.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/descriptor.hpp"
#include "base/ids.hpp"

namespace pset::launch {

class Scratch {
 public:
  enum class Damage : uint8_t {
    kNone,
    kMended,  // the files that were put are back, and others stay lost
    kMoved    // to another name, so all worlds' folders are lost for good
  };

  // A link to the folder is kept in `dir`, for a scheduler that kills the backstop too.
  [[nodiscard]] static Result<std::unique_ptr<Scratch>> open(const std::filesystem::path& dir);
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch();

  // Words with which another process can do the destructor's work, if we are killed.
  [[nodiscard]] std::vector<std::string> remains() const;
  static void remove_remains(const std::vector<std::string>& words);

  // An empty folder for one world.
  [[nodiscard]] std::filesystem::path make_folder();
  // The one for what outlasts worlds. Its path holds even if the root has moved.
  [[nodiscard]] std::filesystem::path make_lasting_folder();
  // Writes a file in a world's folder, and keeps its bytes for restore().
  [[nodiscard]] Result<> put(const std::filesystem::path& file, std::string bytes);
  // Whether such a file still waits for room, or /dev/shm has been nearly full in the last second.
  // restore() looks again.
  [[nodiscard]] bool lacks_room() const { return !unwritten_.empty() || full_at_.has_value(); }
  [[nodiscard]] bool has_all_files() const { return unwritten_.empty(); }
  // Removes the folder, and what MPI libraries have left beside ours.
  void remove(const std::filesystem::path& folder);

  // systemd-logind empties a user's /dev/shm when they log out. This brings back our own folder.
  [[nodiscard]] Result<Damage> restore();

 private:
  Scratch() = default;
  [[nodiscard]] bool has_root() const;
  [[nodiscard]] Result<> make_root();
  [[nodiscard]] Result<> lock_root();
  [[nodiscard]] Result<> write(const std::filesystem::path& name, std::string_view bytes);
  [[nodiscard]] std::filesystem::path through_lock(const std::filesystem::path& path) const;

  std::filesystem::path root_;
  std::filesystem::path worlds_;  // the secret folder
  std::filesystem::path link_;
  Descriptor lock_;  // on the root, to show that it is in use
  std::map<std::filesystem::path, std::string> files_;
  std::set<std::filesystem::path> unwritten_;
  std::optional<Time> full_at_;
  timespec made_{};
  uint64_t folders_ = 0;
  bool has_swept_ = false;  // away the folders of dead launchers
};

}  // namespace pset::launch
