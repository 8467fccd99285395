#include "storage/data_directory.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "support/results.hpp"
#include "support/scratch.hpp"

namespace pset {
namespace {

namespace fs = std::filesystem;

class DataDirectory : public testing::Test {
 protected:
  Scratch scratch_;
  fs::path dir_ = scratch_.path() / "a" / "b";
};

TEST_F(DataDirectory, IsMadePrivateAndHasOneHolder) {
  {
    const DirectoryLock lock = must(lock_directory(dir_));
    EXPECT_EQ(fs::status(dir_).permissions(), fs::perms::owner_all);
    EXPECT_ERROR(lock_directory(dir_), "another daemon");
  }
  must(lock_directory(dir_));
}

TEST_F(DataDirectory, StaysLockedWithoutItsLockFile) {
  DirectoryLock lock = must(lock_directory(dir_));
  fs::remove(dir_ / "_pset.lock");
  EXPECT_ERROR(lock_directory(dir_), "another daemon");
  must(lock.renew());
  const Descriptor file(::open((dir_ / "_pset.lock").c_str(), O_RDONLY));
  EXPECT_TRUE(::flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK);
}

TEST_F(DataDirectory, IsMadeAgainUnlessAnotherDaemonCameFirst) {
  DirectoryLock lock = must(lock_directory(dir_));
  fs::remove_all(dir_.parent_path());
  must(lock.renew());
  EXPECT_ERROR(lock_directory(dir_), "another daemon");

  fs::remove_all(dir_);
  const DirectoryLock other = must(lock_directory(dir_));
  EXPECT_ERROR(lock.renew(), "another daemon");
}

TEST_F(DataDirectory, IsRefusedAndLeftEmptyIfOthersCanWriteToIt) {
  fs::create_directories(dir_);
  for (const int mode : {0777, 0770, 0702, 01777}) {
    fs::permissions(dir_, fs::perms(mode));
    EXPECT_ERROR(lock_directory(dir_), fmt::format("has mode {:04o}, so other users", mode));
  }
  EXPECT_TRUE(fs::is_empty(dir_));
  fs::permissions(dir_, fs::perms(0755));
  must(lock_directory(dir_));
  EXPECT_EQ(fs::status(dir_).permissions(), fs::perms::owner_all);  // or any reader could lock it
}

TEST_F(DataDirectory, IsMadeAgainWhereItsLinkLed) {
  fs::create_directories(dir_);
  fs::permissions(dir_, fs::perms::owner_all);
  fs::create_directory_symlink(dir_, scratch_.path() / "link");
  DirectoryLock lock = must(lock_directory(scratch_.path() / "link"));
  fs::remove_all(dir_.parent_path());
  must(lock.renew());
  EXPECT_ERROR(lock_directory(dir_), "another daemon");
}

TEST_F(DataDirectory, IsMadeInAFolderThatMayNotBeListed) {
  fs::permissions(scratch_.path(), fs::perms(01333));
  const bool root = ::geteuid() == 0;
  ASSERT_TRUE(!root || ::seteuid(4242) == 0);
  const Result<> lock = DirectoryLock(dir_).renew();
  ASSERT_TRUE(!root || ::seteuid(0) == 0);
  fs::permissions(scratch_.path(), fs::perms::owner_all);
  EXPECT_TRUE(lock) << lock.error().message;
}

TEST_F(DataDirectory, IsRefusedIfAnyUserCanReplaceItOrAFolderAboveIt) {
  const fs::path open = scratch_.path() / "open";
  fs::create_directories(open / "mine");
  fs::create_directory_symlink(open / "mine", scratch_.path() / "way_in");
  fs::create_directory_symlink(scratch_.path(), open / "way_out");
  const std::array dirs{open / "job", open / "mine/job/", scratch_.path() / "way_in/job",
                        open / "way_out/job"};
  fs::permissions(open, fs::perms(0777));
  for (const fs::path& dir : dirs) {
    EXPECT_ERROR(lock_directory(dir), "open has mode 0777, so any user");
    EXPECT_FALSE(fs::exists(dir));
  }
  fs::permissions(open, fs::perms(01777));
  for (const fs::path& dir : dirs) must(lock_directory(dir));
}

TEST_F(DataDirectory, IsRefusedIfOthersInAGroupCanReplaceIt) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can give a folder to any group";
  fs::permissions(scratch_.path(), fs::perms(02775));
  must(lock_directory(dir_));
  ASSERT_EQ(::chown(scratch_.path().c_str(), 0, 4242), 0);
  EXPECT_ERROR(lock_directory(dir_), "anyone in group 4242");
  fs::permissions(scratch_.path(), fs::perms(03775));
  must(lock_directory(dir_));
}

TEST_F(DataDirectory, IsRefusedIfAnotherUserOwnsItOrTheLinkToIt) {
  must(lock_directory(dir_));
  const fs::path link = scratch_.path() / "link";
  fs::create_directory_symlink(dir_, link);
  must(lock_directory(link));
  if (::lchown(link.c_str(), 4242, 4242) != 0) GTEST_SKIP() << "only root can give files away";
  EXPECT_ERROR(lock_directory(link), "belongs to user 4242");
  EXPECT_ERROR(lock_directory(link / ""), "belongs to user 4242");
  ASSERT_EQ(::chown(dir_.c_str(), 4243, 4243), 0);
  EXPECT_ERROR(lock_directory(dir_), "belongs to user 4243");
}

}  // namespace
}  // namespace pset
