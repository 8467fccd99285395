// pset.hpp against the daemon in $PSET_DIR, whose job has no sets at first.
#include <gmock/gmock.h>

#include <pset.hpp>

namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

pset::Process attach(int64_t rank) {
  pset_options options = PSET_OPTIONS_INIT;
  options.rank = rank;
  options.contact = "here";
  return pset::Process::attach(options, 60s);
}

template <typename Call>
pset_status status_of(Call call) {
  try {
    call();
  } catch (const pset::Error& error) {
    return error.status();
  }
  return PSET_OK;
}

class Header : public testing::Test {
 protected:
  void SetUp() override { view = a.publish(pset::Change().create(name, {b.id(), a.id()})).view; }

  static inline int64_t next_rank = 0;
  const std::string name = testing::UnitTest::GetInstance()->current_test_info()->name();
  pset::Process a = attach(next_rank++);
  pset::Process b = attach(next_rank++);
  pset::View view;
};

TEST_F(Header, ReadsWhatWasPublished) {
  const pset::Set set = view.set(name);
  EXPECT_EQ(set.name(), name);
  EXPECT_THAT(set.members(), ElementsAre(b.id(), a.id()));
  EXPECT_EQ(set.rank(a.id()), 1U);
  EXPECT_EQ(set.rank(9999), std::nullopt);
  EXPECT_THAT(view.sets_of(a.id()), ElementsAre(name));
  EXPECT_THAT(view.names(), testing::Contains(name));
  EXPECT_STREQ(a.describe(b.id()).contact, "here");
  EXPECT_EQ(a.check(set), PSET_STATE_UNCHANGED);
}

TEST_F(Header, StartedCallMeetsBlockingOne) {
  pset::Request request = b.rebuild_start(name, 7);
  EXPECT_FALSE(request.test());
  const pset::Result mine = a.meet(view.set(name), 9);
  const pset::Result theirs = request.finish();
  EXPECT_FALSE(request);
  EXPECT_EQ(mine.value, 7);
  EXPECT_EQ(mine.set.stamp(), theirs.set.stamp());
}

TEST_F(Header, EditsMakeOneEpoch) {
  const pset::Set before = view.set(name);
  const pset::View after = a.publish(pset::Change().remove(name, 1, {b.id()})).view;
  EXPECT_EQ(before.translate(1, after.set(name)), 0U);
  EXPECT_THAT(before.diff(after.set(name)), ElementsAre(0));
  EXPECT_TRUE(a.history(name, 1).set.is_history());
  const pset::Set copy =
      a.publish(pset::Change().combine("copy", PSET_UNION, {{name, 2}})).view.set("copy");
  EXPECT_THAT(copy.members(), ElementsAre(a.id()));
}

TEST_F(Header, FailuresAreThrown) {
  EXPECT_EQ(status_of([&] { view.set("absent"); }), PSET_NOT_FOUND);
  EXPECT_EQ(status_of([&] { a.publish(pset::Change().erase(name, 5)); }), PSET_CONFLICT);
  EXPECT_EQ(status_of([&] { a.meet(view.set(name), 0, 10ms); }), PSET_TIMED_OUT);
}

// It ends the job, so it is run by itself.
TEST_F(Header, DISABLED_EndedJobsStatus) {
  const auto job_status_of = [](auto call) {
    try {
      call();
    } catch (const pset::Error& error) {
      return error.job_status();
    }
    return -1;
  };
  a.end(7, "tested");
  EXPECT_EQ(job_status_of([&] { b.rebuild(name); }), 7);
  EXPECT_EQ(job_status_of([&] { b.rejoin(); }), 7);
  EXPECT_EQ(job_status_of([&] { b.leave(); }), 7);
  EXPECT_EQ(job_status_of([&] { b.end(3, "too late"); }), 7);
}

}  // namespace
