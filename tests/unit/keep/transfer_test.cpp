#include "keep/transfer.hpp"

#include <netinet/in.h>
#include <poll.h>
#include <sys/resource.h>

#include <future>

#include "base/address.hpp"
#include "keep/folder.hpp"
#include "keep/server.hpp"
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
    Link link =
        Link::accept({listener.address, derive_key("key")}, accept_from(listener.socket), -1);
    Result<bool> proven = false;
    while (proven == false) proven = link.greet();
    Streams streams(1);
    return proven.and_then([&](bool /*yes*/) {
                   return receive_folder(link, to_, {{}, streams});
                 })
        .map([](Taken files) { return files.checksum; });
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

TEST_F(Folders, StayAsTheyWereIfASealFailsHalfWay) {
  const Listing listing = must(list_finished(from_, large_.size()));
  fs::remove(from_ / "nothing");
  EXPECT_ERROR(move_files(listing, from_, to_), "cannot seal");
  EXPECT_EQ(scratch_.read("from/deep/a b"), large_);
  EXPECT_FALSE(fs::exists(to_));
}

TEST_F(Folders, StayWholeIfALinkedFileIsMovedIntoTheNextSeal) {
  const Checksum sealed = checksum_of(from_);
  must(link_files(from_, to_));
  const fs::path next = scratch_.path() / "next";
  fs::rename(to_ / "deep", next);
  EXPECT_EQ(checksum_of(from_), sealed);
  EXPECT_EQ(must(list_finished(next, large_.size(), from_)).bytes(), large_.size());
  // A flush has further names for such a file, but the program's own link from `last` is refused.
  fs::create_hard_link(next / "a b", to_ / "again");
  EXPECT_TRUE(list_finished(next, large_.size(), from_));
  fs::create_directory(scratch_.path() / "last");
  fs::create_hard_link(next / "a b", scratch_.path() / "last" / "a b");
  EXPECT_ERROR(list_finished(next, large_.size(), from_), "is a hard link");
}

TEST_F(Folders, AreNotTakenForDamagedWhenDescriptorsRunOut) {
  const auto read = [&] {
    return read_folder(from_, [](std::string_view /*piece*/) { return Result<>(); });
  };
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  const Result<Checksum> starved = read();
  setrlimit(RLIMIT_NOFILE, &usual);
  ASSERT_FALSE(starved);
  EXPECT_FALSE(is_damage(starved.error()));
  fs::remove_all(from_);
  EXPECT_TRUE(is_damage(read().error()));
}

Server::FindStore only(Store& store) {
  return [&](const std::string& /*world*/) {
    return std::shared_ptr<Store>(std::shared_ptr<Store>(), &store);
  };
}

// A launcher that serves one part, with a large read-only file and many small ones.
class LargePart : public testing::Test {
 protected:
  LargePart() {
    fs::create_directory(store_.path_of(part_));
    for (size_t at = 0; at < large_.size(); at += 4093) large_[at] = static_cast<char>(at / 4093);
    write_large();
    fs::permissions(store_.path_of(part_) / "large", fs::perms::owner_read);
    for (int count = 0; count < 150; ++count)
      std::ofstream(store_.path_of(part_) / std::to_string(count)) << count;
    store_.add(part_, {.checksum = must(checksum_folder(store_.path_of(part_)))});
    must(server_.start());
  }

  void write_large() {
    fs::remove(store_.path_of(part_) / "large");
    std::ofstream(store_.path_of(part_) / "large") << large_;
  }

  Result<Taken> fetch(Streams& streams) {
    Link link = must(call(identity_, identity_.address, {"", Get{part_}}, -1));
    if (!must(link.receive_as<Offer>()).found) return fail(PSET_NOT_FOUND, "no sound copy");
    fs::remove_all(to_);
    Result<Taken> taken = receive_folder(link, to_, {part_, streams});
    EXPECT_FALSE(link.receive());  // so the server has done with it
    return taken;
  }

  Scratch scratch_;
  const fs::path to_ = scratch_.path() / "to";
  std::string large_ = std::string(300 * kPieceBytes + 5, 'x');
  const Part part_{{Version(1), 10}, 3};
  Store store_{scratch_.path()};
  Listener listener_ = must(listen_on(kLoopback));
  const Identity identity_{listener_.address, derive_key("key")};
  Server server_{identity_, std::move(listener_.socket), only(store_), {}};
};

TEST_F(LargePart, ArrivesWholeOnAnyNumberOfStreams) {
  for (const uint32_t busy : {0, 2, 4}) {
    Streams streams(4);
    for (uint32_t count = 0; count < busy; ++count) streams.take();
    EXPECT_EQ(must(fetch(streams)).checksum, store_.find(part_).checksum);
    EXPECT_EQ(must(checksum_quickly(to_, streams)), store_.find(part_).checksum);
    EXPECT_TRUE(scratch_.read("to/large") == large_);
    EXPECT_EQ(streams.has_idle(), busy < 4);
  }
}

TEST_F(LargePart, WithTwoPiecesInEachOthersPlaceIsRefusedAndOfferedNoMore) {
  const auto piece = [&](size_t number) { return &large_[number * kPieceBytes]; };
  std::swap_ranges(piece(100), piece(101), piece(200));
  write_large();
  fs::permissions(store_.path_of(part_) / "large", fs::perms::owner_read);
  Streams streams(4);
  EXPECT_ERROR(fetch(streams), "changed since they were sealed");
  EXPECT_ERROR(fetch(streams), "no sound copy");
}

TEST(KeepServer, AnswersAPeerWhileStrangersHoldMoreConnectionsThanItAllows) {
  Listener listener = must(listen_on(kLoopback));
  const Identity identity{listener.address, derive_key("key")};
  Store store("unused");
  store.add({{}, 7}, {.checksum = 1});
  Server server(identity, std::move(listener.socket), only(store), {});
  must(server.start());
  const sockaddr_in to{AF_INET, htons(port_of(identity.address)), {htonl(kLoopback)}};
  std::vector<Descriptor> strangers;
  while (strangers.size() < Server::kMostUnproven + 20) {
    const int stranger = strangers.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get();
    ASSERT_EQ(connect(stranger, reinterpret_cast<const sockaddr*>(&to), sizeof to), 0);
    ::send(stranger, "p", strangers.size() % 2, MSG_NOSIGNAL);
  }
  EXPECT_EQ(format_ranges(must(ask(identity, identity.address, "", {}, -1)).ranks), "7");
}

TEST(Listing, CannotNameAFileOutsideItsFolder) {
  for (const char* path : {"", "/file", "../file", "deep/../../file"}) {
    EXPECT_FALSE(decode<Listing>(encode(Listing{{{path}}}))) << path;
  }
}

}  // namespace
}  // namespace pset::keep
