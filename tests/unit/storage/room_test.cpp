#include <atomic>
#include <thread>

#include "fixtures.hpp"
#include "storage/data_directory.hpp"

namespace pset {
namespace {

using log_format::kRoomByte;
using log_format::kSectorBytes;

class Room : public Log {
 protected:
  Room() { makes_room_ = true; }

  size_t file_size() const { return std::filesystem::file_size(dir_.path() / "log"); }

  void expect_torn(const std::string& bytes, const Batches& intact, size_t end) {
    dir_.write("log", bytes);
    expect_log(intact, true);
    expect_cut_at(bytes, end);
  }
};

TEST_F(Room, IsMadeByDefaultUnlessInMemory) {
  for (const char* parent : {".", "/dev/shm"}) {
    const Scratch dir(parent);
    const auto log = must(DurableLog::open({.dir = dir.path()}));
    must(log->append(write_of(1, {"a"})));
    EXPECT_EQ(dir.read("log").size() == log->synced_bytes() + log_format::kRecordHeaderBytes,
              is_in_memory(parent));
  }
}

TEST_F(Room, IsSeldomMadeAndStaysSmall) {
  const auto log = must(open());
  syncs = 0;
  for (uint64_t index = 1; index <= 1000; ++index) {
    const size_t size = file_size();
    const int before = syncs;
    must(log->append(write_of(index, {std::string(100, 'x')})));
    EXPECT_EQ(syncs - before, file_size() == size ? 1 : 2);
    EXPECT_GE(file_size() - log->synced_bytes(), 8 << 10);
    EXPECT_LE(file_size() - log->synced_bytes(), 32 << 10);
  }
  EXPECT_LE(syncs, 1010);
}

TEST_F(Room, OutlastsARestart) {
  fill({"a"});
  const size_t size = file_size();
  const auto log = must(open());
  syncs = 0;
  must(log->append(write_of(2, {"b"})));
  EXPECT_EQ(syncs, 1);
  EXPECT_EQ(file_size(), size);
}

TEST_F(Room, ALongRecordCostsOneSyncAndTheNextCommitNoteMakesRoom) {
  const Batches batches{"a", std::string(50'000, 'x'), "c"};
  fill({batches[0]});
  const auto log = must(open());
  syncs = 0;
  must(log->append(write_of(2, {batches[1]})));
  EXPECT_EQ(syncs, 1);
  must(log->append(write_of(3, {})));
  syncs = 0;
  must(log->append(write_of(3, {batches[2]})));
  EXPECT_EQ(syncs, 1);
  expect_log(batches, true);
}

TEST_F(Room, ARecordMayEndInWhatLooksLikeIt) {
  const Batches batches{std::string(700, kRoomByte), std::string(40'000, kRoomByte)};
  for (const std::string& batch : batches) {
    dir_.write("log", "");
    const auto bounds = fill({batch});
    ASSERT_EQ(dir_.read("log")[bounds[1] - 1], kRoomByte);
    must(must(open())->append(write_of(2, {"b"})));
    expect_log({batch, "b"}, true);
  }
}

TEST_F(Room, ARecordTornAtAnyByteIsCut) {
  const auto bounds = fill({"a", "b"});
  const std::string whole = dir_.read("log");
  for (size_t at = bounds[1]; at < bounds[2]; ++at) {
    const size_t missing = bounds[2] - at;
    expect_torn(std::string(whole).replace(at, missing, missing, kRoomByte), {"a"}, bounds[1]);
  }
}

TEST_F(Room, ATornWriteIsRecordedInPlaceAndShowsAfterACrashAtAnySync) {
  const auto bounds = fill({"a", std::string(600, 'b')});
  dir_.write("log", dir_.read("log").replace(bounds[2] - 100, 100, 100, kRoomByte));
  EXPECT_TRUE(must(StoredLog::open_read_only(dir_.path()))->ends_in_room());
  const auto file = id_of(dir_.path() / "log");
  std::vector<std::string> images;
  may_sync = [&](int /*file*/) { return !images.emplace_back(dir_.read("log")).empty(); };
  must(open());
  may_sync = [](int /*file*/) { return true; };
  EXPECT_EQ(id_of(dir_.path() / "log"), file);
  ASSERT_GE(images.size(), 3);
  for (const std::string& image : images) {
    dir_.write("log", image);
    expect_log({"a"}, true);
    EXPECT_TRUE(must(open())->stored().state().torn);
  }
}

TEST_F(Room, ARecordThatLacksAnyOfItsSectorsIsCut) {
  // The lengths put a sector's edge at each byte of the second record's header.
  for (size_t length = 400; length < 460; ++length) {
    dir_.write("log", "");
    const std::string first(length, 'a');
    const auto bounds = fill({first, std::string(600, 'b')});
    const std::string whole = dir_.read("log");
    const std::string before = whole.substr(0, bounds[1]) + std::string(2048, kRoomByte);
    for (unsigned lost = 1; lost < 8; ++lost) {
      std::string bytes = whole;
      for (size_t sector = 0; sector < 3; ++sector) {
        const size_t at = sector * kSectorBytes;
        if (lost >> sector & 1) bytes.replace(at, kSectorBytes, before, at, kSectorBytes);
      }
      if (bytes != whole) expect_torn(bytes, {first}, bounds[1]);
    }
  }
}

TEST_F(Room, ABlockDestroyedWithEarlierRecordsInItIsDamage) {
  constexpr size_t kBlockBytes = 4096;
  // The lengths put the block's edge at each byte of the second record.
  for (size_t length = 3950; length < 4010; ++length) {
    dir_.write("log", "");
    const Batches batches{std::string(length, 'a'), "b", "c", "d"};
    const auto bounds = fill(batches);
    const std::string whole = dir_.read("log");
    const auto spared = std::ranges::upper_bound(bounds, kBlockBytes) - bounds.begin() - 1;
    for (const char wiped : {'\0', '\xff', 'j'}) {
      expect_damage(std::string(whole).replace(kBlockBytes, kBlockBytes, kBlockBytes, wiped),
                    {batches.begin(), batches.begin() + spared});
    }
  }
}

TEST_F(Room, AnEarlierRecordThatIsRoomAgainIsDamage) {
  const auto bounds = fill({"a", "b", "c"});
  const size_t length = bounds[2] - bounds[1];
  expect_damage(dir_.read("log").replace(bounds[1], length, length, kRoomByte), {"a"});
}

TEST_F(Room, APowerCutWhileItIsMadeCostsNothing) {
  const auto bounds = fill({"a"});
  const std::string records = dir_.read("log").substr(0, bounds[1]);
  for (const size_t room : {0, 1, 15, 16, 9000}) {
    for (const size_t never_written : {0, 4096}) {
      expect_torn(records + std::string(room, kRoomByte) + std::string(never_written, '\0'), {"a"},
                  bounds[1]);
    }
  }
}

TEST_F(Room, AReaderBesideTheWriterSeesNoDamage) {
  const auto log = must(open());
  std::atomic<bool> done = false;
  const std::jthread writer([&] {
    for (uint64_t index = 1; index <= 5000; ++index) {
      must(log->append(write_of(index, {std::string(index % 300, 'x')})));
    }
    done = true;
  });
  Index seen;
  for (bool last_look = false; !last_look;) {
    last_look = done;
    const auto reader = must(StoredLog::open_read_only(dir_.path()));
    ASSERT_EQ(reader->damage(), "");
    ASSERT_GE(reader->state().last, seen);
    seen = reader->state().last;
  }
  EXPECT_EQ(seen, Index(5000));
}

}  // namespace
}  // namespace pset
