#include "local/mapping.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

namespace pset {
namespace {

Result<void*> map_at(void* fixed, int file, size_t size, int protection) {
  struct stat status {};
  if (::fstat(file, &status) != 0 || static_cast<size_t>(status.st_size) != size) {
    return fail(PSET_BAD_ARGUMENT, "the daemon's shared memory is not {} bytes long", size);
  }
  void* address = ::mmap(fixed, size, protection, MAP_SHARED | (fixed ? MAP_FIXED : 0), file, 0);
  if (address == MAP_FAILED) return fail_errno("map shared memory");
  // A core dump would read, and so allocate, every page of a sparse file.
  ::madvise(address, size, MADV_DONTDUMP);
  return address;
}

}  // namespace

Result<Descriptor> create_memory(const char* name, size_t size) {
  Descriptor file(::memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ::ftruncate(file.get(), static_cast<off_t>(size)) != 0 ||
      ::fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) != 0) {
    return fail_errno("create shared memory");
  }
  return file;
}

Result<Mapping> Mapping::map(int file, size_t size, Access access) {
  return map_at(nullptr, file, size, PROT_READ | (access == Access::kWrite ? PROT_WRITE : 0))
      .map([&](void* address) { return Mapping(address, size); });
}

Mapping::~Mapping() {
  if (address_) ::munmap(address_, size_);
}

Result<> Mapping::replace(int file) {
  return map_at(address_, file, size_, PROT_READ).map([](void*) {});
}

}  // namespace pset
