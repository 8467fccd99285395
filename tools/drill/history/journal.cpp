#include "history/journal.hpp"

#include <atomic>
#include <cstring>

namespace pset::drill {
namespace {

// The file is sparse and mapped once, so that records never move.
constexpr size_t kCapacity = size_t{4} << 30;
constexpr size_t kPage = 4096;
constexpr size_t kPreparedPages = 2;

enum Kind : uint32_t { kEnd, kCall, kNote };

struct Frame {
  uint32_t size;
  uint32_t kind;  // written last
};

size_t framed_size(size_t size) { return sizeof(Frame) + (size + 7) / 8 * 8; }

bool continues(const Call& before, const Call& call) {
  const auto outcome = [](const Call& one) {
    return std::tie(one.op, one.status, one.epoch, one.tag, one.set, one.meeting, one.version,
                    one.stamp, one.given, one.starved);
  };
  const int64_t step = call.op == Op::kAttach && call.ok() ? before.count : 0;
  return call.slot == before.slot + before.count && outcome(before) == outcome(call) &&
         call.value - step == before.value;
}

Result<> read_journal(const std::filesystem::path& path, History& history) {
  const Mapping file = Mapping::open(path);
  for (size_t offset = 0; offset + sizeof(Frame) <= file.size();) {
    const auto& frame = *file.at<Frame>(offset);
    if (frame.kind == kEnd) break;
    const size_t body = offset + sizeof(Frame);
    offset += framed_size(frame.size);
    if (offset > file.size() || (frame.kind == kCall && frame.size != sizeof(Call))) {
      return fail(PSET_BAD_ARGUMENT, "{} is damaged", path.string());
    }
    if (frame.kind == kCall) {
      history.add(*file.at<Call>(body));
      continue;
    }
    auto note = decode<Journal::Note>({file.at<char>(body), frame.size});
    if (!note) return fail(PSET_BAD_ARGUMENT, "{}: {}", path.string(), note.error().message);
    std::visit([&](auto& record) { history.add(std::move(record)); }, *note);
  }
  return {};
}

}  // namespace

Journal::Journal(const std::filesystem::path& file) : file_(Mapping::create(file, kCapacity)) {}

char* Journal::append(uint32_t kind, std::string_view bytes) {
  PSET_ASSERT(used_ + framed_size(bytes.size()) + kPreparedPages * kPage < kCapacity);
  auto* frame = file_.at<Frame>(used_);
  char* body = file_.at<char>(used_ + sizeof(Frame));
  std::memcpy(body, bytes.data(), bytes.size());
  frame->size = bytes.size();
  std::atomic_ref(frame->kind).store(kind, std::memory_order_release);
  used_ += framed_size(bytes.size());
  return body;
}

void Journal::add(const Call& call) {
  if (open_call_ != nullptr && continues(*open_call_, call)) {
    open_call_->begin = std::min(open_call_->begin, call.begin);
    open_call_->end = call.end;
    std::atomic_ref(open_call_->count).store(open_call_->count + 1, std::memory_order_release);
    return;
  }
  open_call_ =
      reinterpret_cast<Call*>(append(kCall, {reinterpret_cast<const char*>(&call), sizeof call}));
}

void Journal::add(const Note& note) { append(kNote, encode(note)); }

void Journal::prepare() {
  for (size_t page = 0; page < kPreparedPages; ++page) {
    *file_.at<volatile char>(used_ + page * kPage) = 0;
  }
}

Result<> read_journals(const std::filesystem::path& folder, History& history) {
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.file_size() == 0) continue;  // its process was killed as it began
    if (auto read = read_journal(entry.path(), history); !read) return read;
  }
  return {};
}

}  // namespace pset::drill
