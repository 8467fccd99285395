// The memory that a daemon writes and all of its processes read: its state, the last committed
// entries, and the table of every process that has attached to the job.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "directory/change.hpp"
#include "local/mapping.hpp"
#include "local/ring.hpp"
#include "node/desk_messages.hpp"

namespace pset {

// Hundreds of MiB of addresses, of which only the pages in use take memory.
struct BoardLayout {
  struct Row {
    uint32_t node;
    uint32_t launch;
    uint32_t rank;
    uint32_t contact;  // one past the position of its length byte in `contacts`; 0 if no such id
  };

  std::atomic<uint64_t> applied;
  std::atomic<int64_t> alive;  // when the daemon last ran, as a Time's count
  std::atomic<bool> in_touch;
  std::atomic<uint64_t> reserved;  // bytes of `news` up to here may be half written
  std::atomic<uint64_t> written;
  Ring<size_t{256} << 10> news;
  Row rows[kMaxProcesses + 1];
  char contacts[(kMaxProcesses + size_t{1}) * (PSET_MAX_CONTACT + 1)];
};

class BoardWriter {
 public:
  // The daemon stamps the board at least this often while it has processes.
  static constexpr Duration kStampInterval = std::chrono::seconds(1);

  [[nodiscard]] static Result<BoardWriter> create();
  // No other mapping of it can write.
  [[nodiscard]] int file() const { return file_.get(); }

  // Only what a Directory has taken, so each id comes once and is in range.
  void record(const Attachments& attached);
  // A very large entry is only announced; readers fetch it.
  void post(const News& news);
  void announce(Index applied) { board().applied.store(applied.value); }
  void stamp(Time now, bool in_touch);

 private:
  BoardWriter(Descriptor file, Mapping memory)
      : file_(std::move(file)), memory_(std::move(memory)) {}
  [[nodiscard]] BoardLayout& board() const { return memory_.as<BoardLayout>(); }

  Descriptor file_;
  Mapping memory_;
  uint32_t contact_bytes_ = 0;
};

// applied(), alive() and in_touch() may be called by any thread at any time.
class BoardReader {
 public:
  // Reads the news from now on.
  [[nodiscard]] static Result<BoardReader> open(int file);
  // The same for a restarted daemon's board.
  [[nodiscard]] Result<> reopen(int file);

  [[nodiscard]] Index applied() const { return Index(board().applied.load()); }
  [[nodiscard]] Time alive() const { return Time(Duration(board().alive.load())); }
  // Whether the daemon is running and hears a majority.
  [[nodiscard]] bool in_touch(Time now) const {
    return board().in_touch.load() && now < alive() + BoardWriter::kStampInterval * 3 / 2;
  }

  // The entries posted since the last call, or none if the writer has lapped this reader.
  [[nodiscard]] std::vector<News> read_news();
  [[nodiscard]] std::optional<pset_member_info> describe(ProcessId process) const;

 private:
  explicit BoardReader(Mapping memory)
      : memory_(std::move(memory)), position_(board().written.load()) {}
  [[nodiscard]] const BoardLayout& board() const { return memory_.as<const BoardLayout>(); }

  Mapping memory_;
  uint64_t position_;
};

}  // namespace pset
