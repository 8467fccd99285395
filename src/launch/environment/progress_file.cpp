#include "launch/environment/progress_file.hpp"

namespace pset::launch {

bool ProgressFile::take_change(Time now, Duration pause) {
  if (path_.empty()) return false;
  std::optional<FileTime> time;
  // An answer outdates the looks that began before it.
  for (size_t count = looks_.size(); count > 0 && !time; --count) {
    time = looks_[count - 1].take();
    if (time) looks_.erase(looks_.begin(), looks_.begin() + static_cast<ptrdiff_t>(count));
  }
  // A look at a hung mount may never return, though a new mount answers. The pause grows with the
  // looks that are out, since each holds a thread.
  if (now >= looked_ + pause + kTickInterval * (1 + std::ssize(looks_) * std::ssize(looks_))) {
    looked_ = now;
    looks_.emplace_back().start([file = path_] {
      std::error_code missing;
      return std::filesystem::last_write_time(file, missing);
    });
  }
  return time && std::exchange(seen_, time).value_or(*time) != *time;
}

}  // namespace pset::launch
