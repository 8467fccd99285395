#include "rig/mapping.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "rig/system.hpp"

namespace pset::drill {

Mapping Mapping::create(const std::filesystem::path& file, size_t size) {
  return {file, size, O_CREAT | O_EXCL};
}

Mapping Mapping::open(const std::filesystem::path& file) {
  return {file, std::filesystem::file_size(file), 0};
}

Mapping::Mapping(const std::filesystem::path& file, size_t size, int flags) : size_(size) {
  const int descriptor =
      checked(::open(file.c_str(), flags | O_RDWR | O_CLOEXEC, 0600), "open " + file.string());
  void* bytes = flags == 0 || ftruncate(descriptor, static_cast<off_t>(size)) == 0
                    ? mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0)
                    : MAP_FAILED;
  close(descriptor);
  checked(bytes == MAP_FAILED ? -1 : 0, "map " + file.string());
  bytes_.reset(static_cast<char*>(bytes), [size](char* start) { munmap(start, size); });
}

}  // namespace pset::drill
