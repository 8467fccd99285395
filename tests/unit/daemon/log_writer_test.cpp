#include "daemon/log_writer.hpp"

#include "support/loop.hpp"
#include "support/results.hpp"
#include "support/scratch.hpp"

namespace pset {
namespace {

// The build tree is on a disk, and /dev/shm in memory: the two ways in which a write is made.
class Writing : public testing::TestWithParam<const char*> {};

TEST_P(Writing, AnEntryCanBeReadOnceItsOutcomeIsTaken) {
  const Scratch dir(GetParam());
  TestLoop loop;
  LogWriter writer(loop.get(), must(DurableLog::open({.dir = dir.path()})));
  for (const Index index : {Index(1), Index(2)}) {
    writer.start({.first = index, .entries = {std::make_shared<Entry>(Entry{.committed = index})}});
    loop.run_until([&] { return !writer.busy(); });
    EXPECT_ERROR(writer.log().stored().read(index), "no entry");
    must(writer.take_outcome().value_or(fail(PSET_PENDING, "no outcome")));
    EXPECT_EQ(must(writer.log().stored().read(index))->committed, index);
    EXPECT_FALSE(writer.take_outcome());
  }
}

TEST_P(Writing, AWriteOutlivesItsWriter) {
  const Scratch dir(GetParam());
  {
    TestLoop loop;
    LogWriter(loop.get(), must(DurableLog::open({.dir = dir.path()}))).start({.term = Term(5)});
  }
  EXPECT_EQ(must(StoredLog::open_read_only(dir.path()))->state().term, Term(5));
}

INSTANTIATE_TEST_SUITE_P(DiskAndMemory, Writing, testing::Values(".", "/dev/shm"));

}  // namespace
}  // namespace pset
