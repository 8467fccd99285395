#include "floor/log.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/eventfd.h>
#include <sys/vfs.h>

#include <array>
#include <thread>

#include "agent/require.hpp"

namespace pset::bench {
namespace {

constexpr size_t kFileBytes = 64 << 10;
constexpr std::array<char, 128> kEntry{};

}  // namespace

Log::Log(const std::string& directory)
    : file_(checked(::open((directory + "/log").c_str(), O_WRONLY | O_CREAT, 0600), "open")),
      bell_(checked(::eventfd(0, 0), "eventfd")) {
  // A sync of blocks that exist writes no metadata.
  checked(::write(file_.get(), std::string(kFileBytes, '\0').data(), kFileBytes), "write");
  checked(::fsync(file_.get()), "fsync");
  // In memory a hand-over costs more than the sync. A real disk must not hold up the decision.
  struct statfs disk {};
  checked(::fstatfs(file_.get(), &disk), "fstatfs");
  in_memory_ = disk.f_type == TMPFS_MAGIC;
  if (!in_memory_) std::thread([this] { sync_in_background(); }).detach();
}

bool Log::store(uint32_t meeting) {
  if (in_memory_) {
    sync(meeting);
  } else {
    wanted_ = meeting;
    wake_all(wanted_);
  }
  return in_memory_;
}

uint32_t Log::take_stored() {
  eventfd_t rings = 0;
  checked(::eventfd_read(bell_.get(), &rings), "eventfd_read");
  return stored_;
}

void Log::sync(uint32_t meeting) const {
  const auto place = static_cast<off_t>(meeting * kEntry.size() % kFileBytes);
  checked(::pwrite(file_.get(), kEntry.data(), kEntry.size(), place), "pwrite");
  checked(::fdatasync(file_.get()), "fdatasync");
}

void Log::sync_in_background() {
  for (;;) {
    wait_until(wanted_, stored_ + 1);
    const uint32_t meeting = wanted_;
    sync(meeting);
    stored_ = meeting;
    checked(::eventfd_write(bell_.get(), 1), "eventfd_write");
  }
}

}  // namespace pset::bench
