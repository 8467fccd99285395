#include "base/output_folder.hpp"

#include <fstream>

#include "support/results.hpp"
#include "support/scratch.hpp"

namespace pset {
namespace {

namespace fs = std::filesystem;

constexpr uid_t kOther = 61235;

class OutputFolders : public testing::Test {
 protected:
  // Makes another user's link to `own`, which has a folder `world`.
  fs::path others_link_in(fs::perms mode) {
    fs::create_directories(own_ / "world");
    fs::create_directory(shared_);
    fs::permissions(shared_, mode);
    fs::create_directory_symlink(own_, shared_ / "link");
    EXPECT_EQ(::lchown((shared_ / "link").c_str(), kOther, kOther), 0);
    return shared_ / "link";
  }

  Scratch scratch_;
  fs::path own_ = scratch_.path() / "own";
  fs::path shared_ = scratch_.path() / "shared";
};

TEST_F(OutputFolders, ANewOneIsPrivateAndCannotBeSwapped) {
  const OutputFolder folder = must(OutputFolder::make(own_));
  EXPECT_EQ(fs::status(own_).permissions(), fs::perms::owner_all);
  fs::rename(own_, shared_);
  fs::create_directory(own_);
  std::ofstream(folder.path() / "file") << "bytes";
  EXPECT_TRUE(fs::exists(shared_ / "file") && fs::is_empty(own_));
}

TEST_F(OutputFolders, AnErrorNamesTheFolder) {
  const OutputFolder folder = must(OutputFolder::make(own_));
  const std::string held = folder.path();
  EXPECT_EQ(folder.explain({PSET_NOT_FOUND, held + "/a and " + held + "0"}).message,
            own_.string() + "/a and " + held + "0");
}

TEST_F(OutputFolders, OneThatAllCanWriteToIsRefused) {
  fs::create_directory(own_);
  fs::permissions(own_, fs::perms::all);
  EXPECT_ERROR(OutputFolder::open(own_), "closed to writes");
  EXPECT_EQ(OutputFolder::open(shared_).error().status, PSET_NOT_FOUND);
}

TEST_F(OutputFolders, AnotherUsersFolderIsOnlyRead) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can give a file away";
  fs::create_directory(own_);
  ASSERT_EQ(::chown(own_.c_str(), kOther, kOther), 0);
  EXPECT_ERROR(OutputFolder::make(own_), "must be your own");
  EXPECT_TRUE(fs::is_empty(must(OutputFolder::open_to_read(own_)).path()));
}

TEST_F(OutputFolders, AStrangersLinkIsRefusedAnywhereOnTheWay) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can give a file away";
  const fs::path link = others_link_in(fs::perms::all | fs::perms::sticky_bit);
  fs::create_directory_symlink(link, scratch_.path() / "mine");
  for (const fs::path& name : {link, link / "", link / "world", scratch_.path() / "mine/world"})
    EXPECT_ERROR(OutputFolder::open(name), "belongs to user 61235");
}

}  // namespace
}  // namespace pset
