#include "launch/world/progress.hpp"

#include "launch/environment/mpi_settings.hpp"
#include "launch/stdio/world_files.hpp"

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
      if (plan.in_place)
        plan.exported[kFenceVariable] = std::string(plan.watch.fence_command.empty() ? "0" : "1");
      plan.watch.progress_file = expand_path(plan.watch.progress_file, plan);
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
  file_.drop_looks();
}

bool ProgressSigns::take(Time now, const Output& output, bool may_lack_watcher) {
  const auto changes = [](auto& seen, auto value) { return std::exchange(seen, value) != value; };
  bool any = watches_file_ && file_.take_change(now);
  // Every node then looks, so each does that seldom.
  if (may_lack_watcher && !watches_file_) any = file_.take_change(now, watch_.progress_limit / 16);
  any |= watch_.progress_output && changes(seen_bytes_, output.bytes_read());
  for (size_t position = 0; position < seen_marks_.size(); ++position)
    any |= changes(seen_marks_[position], marks()[position].nanoseconds.load());
  return any;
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
