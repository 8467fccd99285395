// Logs of older releases that have lost their note, and don't say whose they are.
#include "daemon/log_shelving.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "base/address.hpp"
#include "base/own_folder.hpp"
#include "local/end_note.hpp"
#include "local/job_note.hpp"
#include "storage/durable_log.hpp"
#include "support/results.hpp"
#include "support/scratch.hpp"
#include "support/unit_folder.hpp"
#include "wire/hosts.hpp"

namespace {
thread_local int stats_until_error = 0;
thread_local int reads_until_error = 0;
}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int stat(const char* path, struct stat* facts) noexcept {
  if (stats_until_error == 0 || --stats_until_error != 0) return fstatat(AT_FDCWD, path, facts, 0);
  errno = EIO;
  return -1;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
  if (reads_until_error == 0 || --reads_until_error != 0)
    return ::syscall(SYS_pread64, file, bytes, size, offset);
  errno = EIO;
  return -1;
}

namespace pset {
namespace {

constexpr uint16_t kPort = 21000;

JobIdentity job_on(const char* hosts) {
  return {"tide", digest_of(must(parse_host_list(hosts, kPort)))};
}

class UnmarkedLog : public testing::Test {
 protected:
  // Of "n1,n2,n3:7000", the last two of which did not resolve.
  UnmarkedLog() {
    const Address first = make_address(0x0a000001, kPort);
    RosterChange roster{
        {{{first, "n1"}}, {{unknown_address(1), "n2"}}, {{unknown_address(2), "n3:7000"}}}};
    const Entry entry{.roster = std::make_shared<RosterChange>(roster)};
    must(must(DurableLog::open({dir_.path(), first}))
             ->append({.commit = Index(1),
                       .first = Index(1),
                       .entries = {std::make_shared<Entry>(entry)}}));
  }

  bool is_there_for(const JobIdentity& job) {
    must(clear_for(dir_.path(), job, logger_));
    return std::filesystem::exists(dir_.path() / "log");
  }

  Scratch dir_;
  Logger logger_{STDERR_FILENO};
};

TEST_F(UnmarkedLog, IsKnownByItsHostsEvenIfSomeHadNoAddress) {
  EXPECT_TRUE(is_there_for(job_on("n1,n2,n3:7000")));
  EXPECT_FALSE(is_there_for(job_on("n1,n2,n3")));
  EXPECT_TRUE(std::filesystem::exists(dir_.path() / "earlier/unknown/log"));
  EXPECT_FALSE(is_there_for(job_on("n1,n2")));
  EXPECT_TRUE(is_there_for(job_on("n1,n2,n3:7000")));
}

TEST_F(UnmarkedLog, IsNotLeftOnItsShelfForAFailedRead) {
  bool failed = true;
  for (int call = 1; failed; ++call) {
    ASSERT_FALSE(is_there_for(job_on("n1")));
    dir_.write("earlier/unknown.tar", "no shelf");
    reads_until_error = call;
    const bool cleared = clear_for(dir_.path(), job_on("n1,n2,n3:7000"), logger_).has_value();
    failed = std::exchange(reads_until_error, 0) == 0;
    EXPECT_EQ(cleared, std::filesystem::exists(dir_.path() / "log")) << call;
    EXPECT_TRUE(is_there_for(job_on("n1,n2,n3:7000")));
  }
}

TEST_F(UnmarkedLog, ShowsItsEndWithoutANoteInFormat4) {
  log_format::FileHeader header = read_log_header(dir_.path()).value_or(log_format::FileHeader());
  const Entry last{.batch = encode(Batch{{Change{.end = End{7}}}})};
  must(
      must(DurableLog::open({dir_.path(), header.owner}))
          ->append(
              {.commit = Index(2), .first = Index(2), .entries = {std::make_shared<Entry>(last)}}));
  header.version = 4;
  dir_.write("log", dir_.read("log").replace(0, log_format::kFileHeaderBytes,
                                             log_format::make_file_header(header)));
  EXPECT_TRUE(holds_an_end(dir_.path()));
}

void copy_format_4_to(const Scratch& dir) {
  for (const char* file : {"log", "archive"}) {
    std::filesystem::copy(unit_folder() / "daemon" / fmt::format("format_4_{}.bin", file),
                          dir.path() / file);
  }
}

// No note is written here, as after a kill or on a full disk.
TEST(OldLog, KeepsItsOwnerWhenItLeavesItsShelf) {
  const Scratch dir;
  Logger logger(STDERR_FILENO);
  const uint64_t hosts = digest_of(must(parse_host_list("127.77.23.1", 17738)));
  const JobIdentity tide{"tide", hosts};
  const JobIdentity ebb{"ebb", hosts};
  copy_format_4_to(dir);
  must(leave_job_note(must(open_own_folder(dir.path())), {tide}));
  for (const JobIdentity& job : {ebb, tide, ebb, tide, tide}) {
    must(clear_for(dir.path(), job, logger));
    EXPECT_EQ(std::filesystem::exists(dir.path() / "log"), job == tide);
  }
}

TEST(OldLog, IsNobodysWhileItsFirstRosterCannotBeRead) {
  const Scratch dir;
  Logger logger(STDERR_FILENO);
  copy_format_4_to(dir);
  dir.write("archive", dir.read("archive").replace(100, 2, "??"));
  must(clear_for(dir.path(), job_on("n1"), logger));
  EXPECT_TRUE(std::filesystem::exists(dir.path() / "earlier/unknown/log"));
}

TEST(Shelves, TakeAnEndNoteThatIsALinkAndGiveItBack) {
  Logger logger(STDERR_FILENO);
  const Scratch dir;
  must(must(DurableLog::open({.dir = dir.path(), .job = job_on("n1")}))->append({.term = Term(1)}));
  std::filesystem::create_symlink("4\n", dir.path() / kEndNoteName);
  must(clear_for(dir.path(), job_on("other"), logger));
  EXPECT_FALSE(std::filesystem::is_symlink(dir.path() / kEndNoteName));
  must(clear_for(dir.path(), job_on("n1"), logger));
  EXPECT_EQ(read_end_note(dir.path()), 4);
}

TEST(FileInTheWay, IsNotTakenForMissingAfterAFailedStat) {
  const Scratch dir;
  dir.write("archive", "another's");
  stats_until_error = 1;
  const bool moved = move_aside(dir.path() / "archive").has_value();
  EXPECT_NE(moved, std::filesystem::exists(dir.path() / "archive"));
}

TEST(FileInTheWay, IsKeptWhenAnOpenOneIsPutBackWhicheverStatFails) {
  bool failed = true;
  for (int call = 1; failed; ++call) {
    const Scratch dir;
    const std::filesystem::path path = dir.path() / "log";
    HeldFile held = must(HeldFile::open(path, must(make_file(path)), 0, 0));
    std::filesystem::remove(path);
    dir.write("log", "another's");
    stats_until_error = call;
    std::ignore = held.put_back(nullptr);
    failed = std::exchange(stats_until_error, 0) == 0;
    must(held.put_back(nullptr));
    EXPECT_TRUE(std::filesystem::exists(dir.path() / "log.damaged.1")) << call;
  }
}

TEST(Shelves, NoFailedStatCostsTheArchive) {
  Logger logger(STDERR_FILENO);
  bool failed = true;
  for (int call = 1; failed; ++call) {
    const Scratch dir;
    copy_format_4_to(dir);
    stats_until_error = call;
    std::ignore = clear_for(dir.path(), job_on("other"), logger);
    failed = std::exchange(stats_until_error, 0) == 0;
    must(clear_for(dir.path(), job_on("other"), logger));
    EXPECT_TRUE(std::filesystem::exists(dir.path() / "earlier/unknown/archive")) << call;
  }
}

}  // namespace
}  // namespace pset
