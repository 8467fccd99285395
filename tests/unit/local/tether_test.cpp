#include "local/tether.hpp"

#include "support/results.hpp"
#include "support/scratch.hpp"

namespace pset {
namespace {

namespace fs = std::filesystem;

constexpr RequestId kAttach(7);

// A daemon has tied one attachment, and is gone.
class Tethers : public testing::Test {
 protected:
  Tethers() { attach(); }

  TetherBook start_daemon() { return must(TetherBook::open(scratch.path())); }
  void attach() {
    TetherBook book = start_daemon();
    process.fasten(scratch.path());
    book.tie(kAttach, process.id());
  }
  void die() { process.disown(); }
  bool seems_gone(RequestId attachment = kAttach) { return start_daemon().is_gone(attachment); }

  Scratch scratch;
  fs::path file = scratch.path() / kTetherFile;
  fs::path elsewhere = scratch.path() / "elsewhere";
  Tether process{1};
};

TEST_F(Tethers, TheNextDaemonSeesADeathWheneverItHappens) {
  Tether neighbour(2);
  neighbour.fasten(scratch.path());
  const TetherBook book = start_daemon();
  EXPECT_FALSE(book.is_gone(kAttach));
  die();
  EXPECT_TRUE(book.is_gone(kAttach));
  EXPECT_TRUE(seems_gone());
}

TEST_F(Tethers, AProcessWhoseLockWasNeverSeenIsNeverKnownToBeGone) {
  start_daemon().tie(RequestId(8), Tether(2).id());
  start_daemon().tie(RequestId(9), TetherId());
  for (const uint64_t request : {8, 9, 10}) EXPECT_FALSE(seems_gone(RequestId(request)));
}

TEST_F(Tethers, ACopyOfTheFileIsNotBelieved) {
  fs::copy(file, elsewhere);
  fs::rename(elsewhere, file);
  EXPECT_FALSE(seems_gone());
}

TEST_F(Tethers, ANewFileKnowsNothingUntilTheProcessComesBack) {
  fs::remove(file);
  EXPECT_FALSE(seems_gone());
  attach();
  EXPECT_FALSE(seems_gone());
  die();
  EXPECT_TRUE(seems_gone());
}

TEST_F(Tethers, AnEarlierFileThatIsPutBackIsStillHeld) {
  fs::rename(file, elsewhere);
  attach();
  fs::rename(elsewhere, file);
  EXPECT_FALSE(seems_gone());
}

TEST_F(Tethers, DamageInventsNoDeath) {
  const std::string intact = scratch.read(std::string(kTetherFile));
  for (size_t position = 0; position < intact.size(); ++position) {
    std::string damaged = intact;
    damaged[position] ^= 1;
    scratch.write(std::string(kTetherFile), damaged);
    EXPECT_FALSE(seems_gone());
  }
}

TEST_F(Tethers, ABookKnowsWhenItsFileHasBeenReplaced) {
  const TetherBook book = start_daemon();
  EXPECT_TRUE(book.is_in(scratch.path()));
  fs::remove(file);
  EXPECT_FALSE(book.is_in(scratch.path()));
  process.fasten(scratch.path());
  EXPECT_FALSE(book.is_in(scratch.path()));
  start_daemon().tie(RequestId(8), process.id());
  die();
  EXPECT_TRUE(seems_gone(RequestId(8)));
}

TEST_F(Tethers, TiesAfterATornOneAreKept) {
  fs::resize_file(file, fs::file_size(file) - 1);
  TetherBook book = start_daemon();
  for (uint64_t request = 100; request < 400; ++request) book.tie(RequestId(request), process.id());
  die();
  EXPECT_FALSE(seems_gone());
  EXPECT_TRUE(seems_gone(RequestId(100)));
  EXPECT_TRUE(seems_gone(RequestId(399)));
}

}  // namespace
}  // namespace pset
