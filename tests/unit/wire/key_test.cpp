#include "wire/key.hpp"

#include <future>

#include "support/results.hpp"
#include "support/scratch.hpp"

namespace pset {
namespace {

namespace fs = std::filesystem;
constexpr fs::perms kPrivate = fs::perms::owner_read | fs::perms::owner_write;

TEST(Key, RacingMakersAllGetTheSameOne) {
  const Scratch dir;
  const fs::path path = dir.path() / ".pset" / "key";
  std::vector<std::future<Key>> makers;
  makers.reserve(16);
  for (int maker = 0; maker < 16; ++maker) {
    makers.push_back(
        std::async(std::launch::async, [&] { return must(load_or_create_key(path)); }));
  }
  const Key key = must(load_or_create_key(path));
  for (auto& maker : makers) EXPECT_EQ(maker.get(), key);
  EXPECT_EQ(fs::status(path).permissions(), kPrivate);
  EXPECT_EQ(std::distance(fs::directory_iterator(path.parent_path()), {}), 1);
  EXPECT_NE(must(load_or_create_key(dir.path() / "other")), key);
}

TEST(Key, AnUnsafeFileIsRefused) {
  const Scratch dir;
  const fs::path path = dir.path() / "key";
  dir.write("key", "short");
  fs::permissions(path, kPrivate | fs::perms::group_read);
  EXPECT_ERROR(load_or_create_key(path), "has mode 0640");
  fs::permissions(path, kPrivate);
  EXPECT_ERROR(load_or_create_key(path), "has 5 bytes");
  EXPECT_ERROR(load_or_create_key(dir.path()), "not a regular file");
}

}  // namespace
}  // namespace pset
