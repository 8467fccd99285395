#include "launch/progress_signs.hpp"

#include "launch/environment.hpp"

namespace pset::launch {

static_assert(kMaxSlots <= std::tuple_size_v<ProgressMarks>);

Result<ProgressSigns::Memory> ProgressSigns::Memory::create(const char* name, size_t bytes) {
  return create_memory(name, bytes).and_then([&](Descriptor file) {
    return Mapping::map(file.get(), bytes, Mapping::Access::kWrite).map([&](Mapping&& mapping) {
      return Memory{std::move(file), std::move(mapping)};
    });
  });
}

Result<ProgressSigns> ProgressSigns::open(Plan& plan) {
  return Memory::create("pset-progress", sizeof(ProgressMarks)).and_then([&](Memory&& marks) {
    return Memory::create("pset-board", sizeof(RankBoard)).map([&](Memory&& board) {
      if (plan.watch.progress_limit != Duration() || plan.in_place)
        plan.exported[kProgressVariable] = path_of(marks.file);
      if (plan.in_place) plan.exported[kBoardVariable] = path_of(board.file);
      plan.marks = &marks.mapping.as<ProgressMarks>();
      plan.board = &board.mapping.as<RankBoard>();
      return ProgressSigns(plan.watch, std::move(marks), std::move(board));
    });
  });
}

void ProgressSigns::begin(const World& world) {
  seen_marks_.assign(std::ranges::max(world.local, {}, &LocalRank::slot).slot + 1, 0);
  for (size_t position = 0; position < seen_marks_.size(); ++position)
    marks()[position].nanoseconds = 0;
  // Thousands of nodes would swamp a shared file system.
  watches_file_ = !watch_.progress_file.empty() && world.is_local(0);
  looks_.clear();
}

bool ProgressSigns::take(Time now, const Output& output) {
  const auto changes = [](auto& seen, auto value) { return std::exchange(seen, value) != value; };
  bool any = watches_file_ && take_file_change(now);
  any |= watch_.progress_output && changes(seen_bytes_, output.bytes_read());
  for (size_t position = 0; position < seen_marks_.size(); ++position)
    any |= changes(seen_marks_[position], marks()[position].nanoseconds.load());
  return any;
}

bool ProgressSigns::take_file_change(Time now) {
  std::optional<FileTime> time;
  // An answer outdates the looks that began before it.
  for (size_t count = looks_.size(); count > 0 && !time; --count) {
    time = looks_[count - 1].take();
    if (time) looks_.erase(looks_.begin(), looks_.begin() + static_cast<ptrdiff_t>(count));
  }
  // A look at a hung mount may never return, though a new mount answers. The pause grows with the
  // looks that are out, since each holds a thread.
  if (now >= looked_ + kTickInterval * (1 + std::ssize(looks_) * std::ssize(looks_))) {
    looked_ = now;
    looks_.emplace_back().start([file = watch_.progress_file] {
      std::error_code missing;
      return std::filesystem::last_write_time(file, missing);
    });
  }
  return time && std::exchange(seen_file_time_, time).value_or(*time) != *time;
}

std::optional<ProgressSigns::LastCall> ProgressSigns::first_to_stop() const {
  std::optional<LastCall> first;
  for (size_t position = 0; position < seen_marks_.size(); ++position) {
    const Time time(std::chrono::floor<Duration>(std::chrono::nanoseconds(seen_marks_[position])));
    if (time != Time() && (!first || time < first->time)) first = {position, time};
  }
  return first;
}

bool ProgressSigns::is_at_work(size_t position) const {
  return board_.mapping.as<RankBoard>().ranks[position].at_work;
}

}  // namespace pset::launch
