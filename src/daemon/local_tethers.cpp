#include "daemon/local_tethers.hpp"

#include <optional>

#include "local/tether.hpp"

namespace pset {
namespace {

// A node's processes attach together, and one sync should serve them all.
constexpr Duration kSyncInterval = std::chrono::seconds(2);

}  // namespace

// Holds the book of whichever file has the name now.
class LocalTethers::Shelf {
 public:
  explicit Shelf(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Null while the file can't be opened.
  TetherBook* book() {
    if (!book_ || !book_->is_in(directory_)) {
      if (Result<TetherBook> opened = TetherBook::open(directory_)) book_ = std::move(*opened);
    }
    return book_ ? &*book_ : nullptr;
  }

 private:
  std::filesystem::path directory_;
  std::optional<TetherBook> book_;
};

LocalTethers::LocalTethers(uv_loop_t* loop, std::filesystem::path directory,
                           std::function<void()> on_gone)
    : shelf_(std::make_shared<Shelf>(std::move(directory))),
      on_gone_(std::move(on_gone)),
      worker_(loop) {
  worker_.run(
      [shelf = shelf_] { shelf->book(); });  // so that processes seldom have to make the file
}

void LocalTethers::tie(RequestId attachment, TetherId tether) {
  unsynced_ = true;
  worker_.run([=, shelf = shelf_] {
    if (TetherBook* book = shelf->book()) book->tie(attachment, tether);
  });
}

bool LocalTethers::is_gone(RequestId attachment) {
  if (gone_.erase(attachment) != 0) return true;
  if (!sought_.insert(attachment).second) return false;
  worker_.ask(
      [=, shelf = shelf_] {
        const TetherBook* book = shelf->book();
        return book && book->is_gone(attachment);
      },
      [=, this](bool gone) {
        sought_.erase(attachment);
        if (!gone) return;
        gone_.insert(attachment);
        on_gone_();
      });
  return false;
}

void LocalTethers::tick(Time now) {
  if (now < next_sync_) return;
  next_sync_ = now + kSyncInterval;
  if (!std::exchange(unsynced_, false)) return;
  worker_.run([shelf = shelf_] {
    if (const TetherBook* book = shelf->book()) book->sync();
  });
}

}  // namespace pset
