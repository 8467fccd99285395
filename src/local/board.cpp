#include "local/board.hpp"

#include <fcntl.h>

namespace pset {
namespace {

constexpr size_t kNewsBytes = decltype(BoardLayout::news)::kCapacity;

std::vector<News> decode_frames(std::string_view frames) {
  std::vector<News> entries;
  while (const auto frame = take_frame(frames)) {
    if (Result<News> news = decode<News>(*frame)) entries.push_back(std::move(*news));
  }
  return entries;
}

}  // namespace

Result<BoardWriter> BoardWriter::create() {
  Result<Descriptor> file = create_memory("pset-board", sizeof(BoardLayout));
  if (!file) return tl::unexpected(file.error());
  Result<Mapping> memory = Mapping::map(file->get(), sizeof(BoardLayout), Mapping::Access::kWrite);
  if (!memory) return tl::unexpected(memory.error());
  // Opening it again is the way to a read-only descriptor on every kernel that clusters run.
  const std::string path = fmt::format("/proc/self/fd/{}", file->get());
  Descriptor read_only(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!read_only) return fail_errno("open " + path);
  return BoardWriter(std::move(read_only), std::move(*memory));
}

void BoardWriter::record(const Attachments& attached, const ProcessTable& processes) {
  size_t row = 0;
  for (const Cohort& cohort : attached.cohorts()) {
    board().members.add(
        cohort, [&](uint32_t member) { return attached.contact(row + member); }, processes);
    row += cohort.count;
  }
}

void BoardWriter::record(const ProcessTable& processes) {
  processes.for_each_cohort([&](const Cohort& cohort) {
    board().members.add(
        cohort, [](uint32_t /*member*/) { return std::string_view(); }, processes);
  });
}

void BoardWriter::post(const News& news) {
  if (news.batch.size() <= kNewsBytes / 2) {
    std::string frame;
    append_frame(frame, news);
    const uint64_t start = board().reserved.fetch_add(frame.size());
    // A reader that sees any of these bytes must also see the reservation.
    std::atomic_thread_fence(std::memory_order_release);
    board().news.write(start, frame);
    board().written.store(start + frame.size());
  }
  if (news.alarm) board().alarmed.store(news.index.value);
  announce(news.index);
}

bool BoardWriter::bequeath(const News& news) {
  std::string frame;
  append_frame(frame, news);
  const uint64_t start = board().bequeathed.load();
  if (frame.size() > sizeof(BoardLayout::bequest) - start) return false;
  frame.copy(board().bequest + start, frame.size());
  board().bequeathed.store(start + frame.size());
  return true;
}

void BoardWriter::stamp(Time now, Time in_touch_until) {
  board().in_touch_until.store(in_touch_until, std::memory_order_release);
  board().alive.store(now, std::memory_order_release);
}

// Readers take these in the opposite order. So `until` is never newer than the seat and index that
// they get, and `clear_at` and `has_unfenced` are never older.
void BoardWriter::show(const Lease& lease) {
  board().clear_at.store(lease.clear_at - offset_, std::memory_order_release);
  board().has_unfenced.store(lease.has_unfenced, std::memory_order_release);
  board().lease_index.store(lease.index.value, std::memory_order_release);
  board().lease_seat.store(lease.seat.value, std::memory_order_release);
  board().leased_until.store(lease.until - offset_, std::memory_order_release);
}

Lease BoardReader::lease() const {
  const Time until = board().leased_until.load() + clock_offset();
  const NodeId seat(board().lease_seat.load());
  const Index index(board().lease_index.load());
  return {until, board().clear_at.load() + clock_offset(), index, seat,
          board().has_unfenced.load()};
}

Result<BoardReader> BoardReader::open(int file) {
  return Mapping::map(file, sizeof(BoardLayout), Mapping::Access::kRead).map([](Mapping&& memory) {
    return BoardReader(std::move(memory));
  });
}

Result<> BoardReader::reopen(int file) {
  return memory_.replace(file).map([&] {
    position_ = board().written.load();
    inherited_ = 0;
    std::atomic_ref(skew_).store(Duration::max());
  });
}

std::vector<News> BoardReader::read_news() {
  const uint64_t end = board().written.load();
  const uint64_t start = std::exchange(position_, end);
  if (start == end || end - start > kNewsBytes) return {};
  std::string copy;
  board().news.append_to(copy, start, end - start);
  std::atomic_thread_fence(std::memory_order_acquire);
  if (board().reserved.load() - start > kNewsBytes) return {};
  return decode_frames(copy);
}

std::vector<News> BoardReader::read_bequest() {
  const uint64_t end = board().bequeathed.load();
  const uint64_t start = std::exchange(inherited_, end);
  return decode_frames({board().bequest + start, end - start});
}

std::optional<pset_member_info> BoardReader::describe(ProcessId process) const {
  return board().members.describe(process);
}

MemberRun BoardReader::describe_run(ProcessId process) const {
  return board().members.describe_run(process);
}

}  // namespace pset
