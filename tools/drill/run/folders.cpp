#include "run/folders.hpp"

#include <cstdlib>

#include "rig/system.hpp"

namespace pset::drill {
namespace {

std::filesystem::path new_folder(const std::filesystem::path& place) {
  std::filesystem::create_directories(place);
  std::string name = std::filesystem::absolute(place) / "pset-drill.XXXXXX";
  checked(mkdtemp(name.data()) == nullptr ? -1 : 0, "make a folder in " + place.string());
  return name;
}

}  // namespace

Folders Folders::create(const std::filesystem::path& place) {
  Folders folders;
  folders.disks = new_folder(place);
  folders.memory = new_folder("/dev/shm");
  folders.key = folders.disks / "key";
  std::filesystem::create_directory(folders.logs());
  std::filesystem::create_directory(folders.journals());
  return folders;
}

void Folders::remove() const {
  std::error_code ignored;
  std::filesystem::remove_all(disks, ignored);
  std::filesystem::remove_all(memory, ignored);
}

}  // namespace pset::drill
