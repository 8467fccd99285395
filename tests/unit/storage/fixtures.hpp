// A log in a scratch directory, on a disk whose syncs can be counted and made to fail.
#pragma once

#include "base/address.hpp"
#include "storage/durable_log.hpp"
#include "support/results.hpp"
#include "support/scratch.hpp"

namespace pset {

inline int syncs = 0;
inline bool syncs_fail = false;
// Sees each sync of a file or a directory as it begins, and may make it fail.
inline std::function<bool(int file)> may_sync = [](int) { return true; };

using Batches = std::vector<std::string>;

constexpr Address kOwner = make_address(0x7f000001, 7738);

inline Write write_of(uint64_t first, const Batches& batches) {
  Write write{.term = Term(7), .readable = true, .commit = Index(first - 1), .first = Index(first)};
  for (const std::string& batch : batches) {
    write.entries.push_back(std::make_shared<Entry>(Entry{.term = Term(7), .batch = batch}));
  }
  return write;
}

inline Batches contents(StoredLog& log) {
  Batches batches;
  for (Index index(1); index <= log.state().last; index = index.next()) {
    batches.push_back(must(log.read(index))->batch);
  }
  return batches;
}

class Log : public testing::Test {
 protected:
  ~Log() override { syncs_fail = false; }

  Result<std::unique_ptr<DurableLog>> open(Address owner = kOwner) {
    return DurableLog::open({dir_.path(), owner, ++salt_, makes_room_});
  }

  // One record each; returns where each begins, and where the last ends.
  std::vector<size_t> fill(const Batches& batches) {
    const auto log = must(open());
    std::vector<size_t> bounds{log->synced_bytes()};
    for (const std::string& batch : batches) {
      must(log->append(write_of(bounds.size(), {batch})));
      bounds.push_back(log->synced_bytes());
    }
    return bounds;
  }

  void expect_log(const Batches& batches, bool readable) {
    const auto log = must(open());
    EXPECT_EQ(contents(log->stored()), batches);
    EXPECT_EQ(log->stored().state().readable, readable);
    EXPECT_LE(log->stored().state().commit, log->stored().state().last);
  }

  // The file has those bytes up to `end`, and after them only room and the record of the cut.
  void expect_cut_at(const std::string& bytes, size_t end) {
    const auto log = must(StoredLog::open_read_only(dir_.path()));
    const Recovered& state = log->state();
    const Write mark{state.term, true, state.commit, state.last.next(), {}, {}, {}, true};
    const std::string expected =
        bytes.substr(0, end) +
        (state.torn ? log_format::make_record({log->end().salt, end}, mark).bytes : "");
    const std::string found = dir_.read("log");
    EXPECT_EQ(found.substr(0, expected.size()), expected);
    EXPECT_EQ(found.find_first_not_of(log_format::kRoomByte, expected.size()), std::string::npos);
  }

  // The verdict must outlast a second restart, and the damaged bytes must be kept.
  void expect_damage(const std::string& bytes, const Batches& intact) {
    dir_.write("log", bytes);
    EXPECT_NE(must(StoredLog::open_read_only(dir_.path()))->damage(), "");
    EXPECT_THAT(must(open())->repair_note(), testing::HasSubstr("log.damaged.1"));
    expect_log(intact, false);
    EXPECT_EQ(dir_.read("log.damaged.1"), bytes);
    std::filesystem::remove(dir_.path() / "log.damaged.1");
  }

  Scratch dir_;
  uint64_t salt_ = 0;
  bool makes_room_ = false;
};

}  // namespace pset
