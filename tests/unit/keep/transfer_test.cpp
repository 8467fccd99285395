#include "keep/transfer.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <future>

#include "keep/folder.hpp"
#include "support/results.hpp"
#include "support/scratch.hpp"

namespace pset::keep {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kLoopback = 0x7f000001;

class Folders : public testing::Test {
 protected:
  Folders() {
    fs::create_directories(from_ / "deep/empty");
    scratch_.write("from/deep/a b", large_);
    scratch_.write("from/nothing", "");
  }

  // What the receiver makes of it.
  Result<Checksum> send(std::optional<Checksum> known, std::string_view senders_key = "key") {
    const Listener listener = must(listen_on(kLoopback));
    const auto sender = std::async(std::launch::async, [&] {
      std::ignore = Link::dial({listener.address, derive_key(senders_key)}, listener.address, -1)
                        .and_then([&](Link link) { return send_folder(link, from_, known); });
    });
    pollfd called{listener.socket.get(), POLLIN};
    poll(&called, 1, -1);
    Descriptor socket(accept4(listener.socket.get(), nullptr, nullptr, SOCK_NONBLOCK));
    return Link::accept({listener.address, derive_key("key")}, std::move(socket), -1)
        .and_then([&](Link link) { return receive_folder(link, to_); });
  }

  static Checksum checksum_of(const fs::path& folder) {
    return must(read_folder(folder, [](std::string_view /*piece*/) { return Result<>(); }));
  }

  Scratch scratch_;
  const fs::path from_ = scratch_.path() / "from";
  const fs::path to_ = scratch_.path() / "to";
  std::string large_ = std::string(3 * kPieceBytes + 5, 'x');
};

TEST_F(Folders, ArriveWithTheSameFilesAndChecksum) {
  const fs::path next = scratch_.path() / "next";
  fs::rename(from_, next);
  must(move_files(must(list_finished(next, large_.size())), next, from_));
  EXPECT_TRUE(fs::is_empty(next));
  EXPECT_EQ(must(send(std::nullopt)), checksum_of(from_));
  EXPECT_EQ(checksum_of(to_), checksum_of(from_));
  EXPECT_EQ(scratch_.read("to/deep/a b"), large_);
  EXPECT_TRUE(fs::is_directory(to_ / "deep/empty") && fs::exists(to_ / "nothing"));
}

TEST_F(Folders, KeepTheTimesOfFilesAndFoldersThroughASealAndACopy) {
  const fs::path next = scratch_.path() / "next";
  fs::rename(from_, next);
  std::map<std::string, fs::file_time_type> times;
  for (const char* name : {"deep", "deep/empty", "deep/a b", "nothing"}) {
    const auto time = fs::last_write_time(next / name) - std::chrono::hours(times.size() + 1);
    fs::last_write_time(next / name, times[name] = time);
  }
  must(move_files(must(list_finished(next, large_.size())), next, from_));
  must(send(std::nullopt));
  for (const auto& [name, time] : times)
    EXPECT_TRUE(fs::last_write_time(to_ / name) == time) << name;
}

TEST_F(Folders, AreNotDamagedByANewTimeAlone) {
  const Checksum sealed = checksum_of(from_);
  fs::last_write_time(from_ / "nothing", fs::last_write_time(from_) + std::chrono::hours(1));
  EXPECT_EQ(must(send(sealed)), sealed);
}

TEST_F(Folders, ThatHaveChangedSinceTheirSealAreRefused) {
  const Checksum sealed = checksum_of(from_);
  large_[kPieceBytes] = 'y';
  scratch_.write("from/deep/a b", large_);
  EXPECT_ERROR(send(sealed), "changed since they were sealed");
}

TEST_F(Folders, FromASenderWithoutTheKeyAreRefused) {
  EXPECT_ERROR(send(std::nullopt, "another"), "different key");
  EXPECT_FALSE(fs::exists(to_));
}

TEST_F(Folders, CannotBeSealedTooLargeOrOpenOrWithLinks) {
  EXPECT_ERROR(list_finished(from_, large_.size() - 1), "--keep allows");
  std::ofstream open(from_ / "open");
  EXPECT_ERROR(list_finished(from_, large_.size()), "still open for writing");
  open.close();
  fs::create_symlink("open", from_ / "link");
  EXPECT_ERROR(list_finished(from_, large_.size()), "neither a file nor a folder");
}

TEST(Listing, CannotNameAFileOutsideItsFolder) {
  for (const char* path : {"", "/file", "../file", "deep/../../file"}) {
    EXPECT_FALSE(decode<Listing>(encode(Listing{{{path}}}))) << path;
  }
}

}  // namespace
}  // namespace pset::keep
