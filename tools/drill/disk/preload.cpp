// Preloaded into a daemon, this makes its disk slow or full, and holds its syncs at the gate.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <thread>
#include <utility>

#include "disk/controls.hpp"
#include "storage/format.hpp"

namespace {

using pset::drill::DiskControls;

DiskControls* controls = nullptr;
DiskControls::Node* disk = nullptr;
thread_local int unsynced_entries =
    -1;  // the descriptor to which this thread has just written some

[[gnu::constructor]] void map_controls() {
  const char* file = std::getenv(pset::drill::kControlsVariable);
  const char* node = std::getenv(pset::drill::kNodeVariable);
  if (file == nullptr || node == nullptr) std::abort();
  const int descriptor = open(file, O_RDWR | O_CLOEXEC);
  void* bytes =
      mmap(nullptr, sizeof(DiskControls), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (bytes == MAP_FAILED) std::abort();
  close(descriptor);
  controls = static_cast<DiskControls*>(bytes);
  disk = &controls->nodes[std::strtoul(node, nullptr, 10) % pset::kMaxHosts];
}

// Standard error is not on the node's disk, nor is shared memory, which has no name.
bool has_no_room(int descriptor) {
  struct stat file {};
  const bool full = disk != nullptr && disk->full && descriptor > STDERR_FILENO &&
                    fstat(descriptor, &file) == 0 && S_ISREG(file.st_mode) && file.st_nlink > 0;
  if (full) errno = ENOSPC;
  return full;
}

// A record with no piece after its first only notes a term or a commit, and is no part of a round.
bool holds_entries(const void* record, size_t size) {
  using namespace pset::log_format;
  if (size < kRecordHeaderBytes + kPieceHeaderBytes) return false;
  uint32_t first_piece = 0;
  std::memcpy(&first_piece, static_cast<const char*>(record) + kRecordHeaderBytes,
              sizeof first_piece);
  return size > kRecordHeaderBytes + kPieceHeaderBytes + first_piece;
}

void be_slow() { std::this_thread::sleep_for(std::chrono::nanoseconds(disk->sync_delay_ns)); }

// The definition that `Ours` hides.
template <auto Ours>
decltype(Ours) hidden(const char* name) {
  static const auto kFunction = reinterpret_cast<decltype(Ours)>(dlsym(RTLD_NEXT, name));
  return kFunction;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

int fsync(int descriptor) {
  be_slow();
  return hidden<fsync>("fsync")(descriptor);
}

int fdatasync(int descriptor) {
  const bool announces = controls->any_announces || disk - controls->nodes == controls->coordinator;
  const bool in_round = std::exchange(unsynced_entries, -1) == descriptor;
  if (in_round && announces) controls->syncs.announce();
  if (in_round && !announces) controls->syncs.linger(pset::drill::kLongestSyncHold / 2);
  controls->syncs.wait(pset::drill::kLongestSyncHold);
  be_slow();
  return hidden<fdatasync>("fdatasync")(descriptor);
}

ssize_t write(int descriptor, const void* bytes, size_t size) {
  return has_no_room(descriptor) ? -1 : hidden<write>("write")(descriptor, bytes, size);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  if (has_no_room(descriptor)) return -1;
  unsynced_entries = holds_entries(bytes, size) ? descriptor : -1;
  return hidden<pwrite>("pwrite")(descriptor, bytes, size, offset);
}

ssize_t pwrite64(int descriptor, const void* bytes, size_t size, off64_t offset) {
  return pwrite(descriptor, bytes, size, offset);
}

ssize_t pwritev(int descriptor, const iovec* parts, int count, off_t offset) {
  return has_no_room(descriptor) ? -1
                                 : hidden<pwritev>("pwritev")(descriptor, parts, count, offset);
}

}  // extern "C"
#pragma GCC visibility pop
