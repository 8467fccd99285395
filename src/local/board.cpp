#include "local/board.hpp"

#include <fcntl.h>

#include <cstring>

namespace pset {
namespace {

constexpr size_t kNewsBytes = decltype(BoardLayout::news)::kCapacity;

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

void BoardWriter::record(const Attachments& attached) {
  attached.for_each_on(
      Attachments::any_node, [&](const Cohort& cohort, ProcessId id, size_t number) {
        PSET_ASSERT(id.value <= kMaxProcesses);
        BoardLayout::Row& row = board().rows[id.value];
        row = {cohort.node.value, cohort.label.launch, cohort.label_of(id).rank, 0};
        char* contact = board().contacts + contact_bytes_;
        const size_t size = attached.contact(number).copy(contact + 1, PSET_MAX_CONTACT);
        contact[0] = static_cast<char>(size);
        std::atomic_ref(row.contact).store(contact_bytes_ + 1, std::memory_order_release);
        contact_bytes_ += size + 1;
      });
}

void BoardWriter::post(const News& news) {
  if (news.batch.size() <= kNewsBytes / 2) {
    std::string frame;
    append_frame(frame, news);
    // A read-modify-write, so that the bytes can't be written before the reservation.
    const uint64_t start = board().reserved.fetch_add(frame.size());
    board().news.write(start, frame);
    board().written.store(start + frame.size());
  }
  if (news.alarm) board().alarmed.store(news.index.value);
  announce(news.index);
}

void BoardWriter::stamp(Time now, bool in_touch, Duration node_timeout) {
  const Time until =
      in_touch ? now + node_timeout * 3 / 2 : std::min(now, board().in_touch_until.load());
  board().in_touch_until.store(until, std::memory_order_release);
  board().alive.store(now, std::memory_order_release);
}

Result<BoardReader> BoardReader::open(int file) {
  return Mapping::map(file, sizeof(BoardLayout), Mapping::Access::kRead).map([](Mapping&& memory) {
    return BoardReader(std::move(memory));
  });
}

Result<> BoardReader::reopen(int file) {
  return memory_.replace(file).map([&] {
    position_ = board().written.load();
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

  std::vector<News> entries;
  std::string_view frames = copy;
  while (const auto frame = take_frame(frames)) {
    if (Result<News> news = decode<News>(*frame)) entries.push_back(std::move(*news));
  }
  return entries;
}

std::optional<pset_member_info> BoardReader::describe(ProcessId process) const {
  if (process.value > kMaxProcesses) return std::nullopt;
  BoardLayout::Row& row = memory_.as<BoardLayout>().rows[process.value];
  const uint32_t contact = std::atomic_ref(row.contact).load(std::memory_order_acquire);
  if (contact == 0) return std::nullopt;
  pset_member_info info{row.node, row.launch, row.rank};
  const size_t size = static_cast<uint8_t>(board().contacts[contact - 1]);
  std::memcpy(info.contact, board().contacts + contact, std::min<size_t>(size, PSET_MAX_CONTACT));
  return info;
}

}  // namespace pset
