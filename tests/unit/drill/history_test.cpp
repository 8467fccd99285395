#include <gmock/gmock.h>

#include <csignal>
#include <sstream>

#include "history/journal.hpp"
#include "history/jsonl.hpp"
#include "run/folders.hpp"
#include "sample_history.hpp"

namespace pset::drill {
namespace {

using testing::HasSubstr;
using Saved = SampleHistory;

std::string to_text(const History& history) {
  std::ostringstream out;
  write_jsonl(out, history);
  return out.str();
}

Result<History> from_text(const std::string& text) {
  std::istringstream in(text);
  return read_jsonl(in, "h.jsonl");
}

TEST_F(Saved, ReadsBackAsItWasWritten) {
  history.job.expect.max_rounds = 0;
  publish({ProposedEdit::Kind::kSwap, kIo, 2, 1, 3, {PSET_ANY_SPARE}}, PSET_UNKNOWN, 0, 5);
  history.crashes.push_back({1, at(3), "a \"quoted\"\nline"});
  ASSERT_TRUE(history.arrange());
  const auto read = from_text("\xEF\xBB\xBF" + to_text(history) + "\r\n\n");
  ASSERT_TRUE(read) << read.error().message;
  EXPECT_EQ(to_text(*read), to_text(history));
  EXPECT_EQ(judge(*read).json, judge(history).json);
}

TEST_F(Saved, NamesTheLineThatIsWrong) {
  EXPECT_THAT(from_text("\n{\"record\": \"call\", \"op\": \"nap\"}").error().message,
              HasSubstr("h.jsonl:2: unknown word \"nap\""));
  EXPECT_THAT(from_text("{\"record\": ").error().message, HasSubstr("h.jsonl:1:"));
  EXPECT_THAT(from_text("").error().message, HasSubstr("no valid job"));
  call(Op::kWait, 5, 1);
  EXPECT_THAT(from_text(to_text(history)).error().message, HasSubstr("do not fit its job"));
}

TEST_F(Saved, KeepsTheEndOfAFaultInWhicheverOrderItComes) {
  Fault ended = history.faults.front();
  ended.until = at(4);
  history.faults.insert(history.faults.begin(), ended);
  ASSERT_TRUE(history.arrange());
  ASSERT_EQ(history.faults.size(), 1);
  EXPECT_EQ(history.faults.front().until, at(4));
}

class Journals : public testing::Test {
 protected:
  ~Journals() override { folders.remove(); }

  [[nodiscard]] History read() const {
    History history;
    EXPECT_TRUE(read_journals(folders.journals(), history));
    return history;
  }

  Folders folders = Folders::create(testing::TempDir());
};

TEST_F(Journals, MergeLikeCallsOfNeighbours) {
  Journal journal(folders.journals() / "0");
  for (const uint32_t slot : {4, 5, 6, 8}) {
    journal.add(Call{.slot = slot, .begin = Nanos(slot), .end = Nanos(10 * slot), .epoch = 3});
  }
  journal.add(Call{.slot = 9, .epoch = 4});
  journal.end_batch();
  journal.add(Call{.slot = 10, .epoch = 4});
  const History history = read();
  ASSERT_EQ(history.calls.size(), 4);
  EXPECT_EQ(history.calls[0].count, 3);
  EXPECT_EQ(history.calls[0].begin, Nanos(4));
  EXPECT_EQ(history.calls[0].end, Nanos(60));
}

TEST_F(Journals, SurviveSigkill) {
  const auto write_and_die = [&] {
    Journal journal(folders.journals() / "0");
    journal.add(Call{.epoch = 7});
    journal.add(Sample{.commit = 9});
    std::raise(SIGKILL);
  };
  EXPECT_EXIT(write_and_die(), testing::KilledBySignal(SIGKILL), "");
  const History history = read();
  ASSERT_EQ(history.calls.size(), 1);
  EXPECT_EQ(history.calls[0].epoch, 7);
  ASSERT_EQ(history.samples.size(), 1);
  EXPECT_EQ(history.samples[0].commit, 9);
}

}  // namespace
}  // namespace pset::drill
