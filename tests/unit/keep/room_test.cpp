#include "keep/room.hpp"

#include "support/results.hpp"
#include "support/scratch.hpp"

namespace pset::keep {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

// A /proc and cgroups of plain files. The machine has 64 GiB free.
class Gauge : public testing::Test {
 protected:
  Gauge() { write("proc/meminfo", "MemFree: 1024 kB\nMemAvailable: 67108864 kB\nHugePages: 0\n"); }

  void write(const std::string& name, const std::string& text) {
    create_directories((scratch_.path() / name).parent_path());
    scratch_.write(name, text);
  }
  void write(const std::string& name, uint64_t mebibytes) {
    write(name, fmt::format("{}\n", mebibytes * kMebibyte));
  }
  void mount(const std::string& root, const std::string& type_and_options) {
    write("proc/self/mountinfo",
          fmt::format("1 0 0:1 / / rw - ext4 /dev/vda rw\n2 1 0:2 {} {}/c\\040g rw shared:9 - {}\n",
                      root, scratch_.path().string(), type_and_options));
  }
  uint64_t free_mebibytes() {
    return MemoryGauge(scratch_.path() / "proc").free_bytes() / kMebibyte;
  }

  Scratch scratch_;
};

TEST_F(Gauge, GoesByTheMachineWithoutALimit) {
  mount("/", "cgroup2 cgroup2 rw");
  write("proc/self/cgroup", "0::/job\n");
  write("c g/job/memory.max", "max\n");
  write("c g/job/memory.current", 100);
  EXPECT_EQ(free_mebibytes(), 65536 - 256);
}

TEST_F(Gauge, HeedsTheTightestLimitAboveItInVersion2AndCountsTheCacheAsFree) {
  mount("/", "cgroup2 cgroup2 rw");
  write("proc/self/cgroup", "0::/job/step/task\n");
  write("c g/job/step/memory.max", 3200);
  write("c g/job/step/memory.current", 1000);
  write("c g/job/memory.max", 3200);
  write("c g/job/memory.current", 3000);
  write("c g/job/memory.stat",
        fmt::format("file {}\nshmem {}\nactive_file {}\ninactive_file {}\n", 900 * kMebibyte,
                    600 * kMebibyte, 100 * kMebibyte, 200 * kMebibyte));
  EXPECT_EQ(free_mebibytes(), 3200 - 3000 + 300 - 100);
  write("c g/job/step/memory.high", 640);
  EXPECT_EQ(free_mebibytes(), 0);
}

TEST_F(Gauge, HeedsVersion1WhereOnlyAPartOfItIsMounted) {
  mount("/slurm", "cgroup cgroup rw,cpu,memory");
  write("proc/self/cgroup", "5:cpuset:/other\n4:cpu,memory:/slurm/job\n0::/\n");
  write("c g/memory.limit_in_bytes", "9223372036854771712\n");
  write("c g/job/memory.limit_in_bytes", 3200);
  write("c g/job/memory.usage_in_bytes", 3000);
  write("c g/job/memory.stat",
        fmt::format("inactive_file 0\ntotal_inactive_file {}\n", 50 * kMebibyte));
  EXPECT_EQ(free_mebibytes(), 3200 - 3000 + 50 - 100);
}

TEST_F(Gauge, CountsMostOfTheKernelsShareAsFreeInVersion1IfTheMachineHasSuchACache) {
  mount("/", "cgroup cgroup rw,memory");
  write("proc/self/cgroup", "4:memory:/job\n");
  write("c g/job/memory.limit_in_bytes", 3200);
  write("c g/job/memory.usage_in_bytes", 2560);
  write("c g/job/memory.kmem.usage_in_bytes", 2400);
  write("proc/meminfo", "SReclaimable: 4194304 kB\n");
  EXPECT_EQ(free_mebibytes(), 3200 - 2560 + (2400 - 300 - 20) - 100);
  write("proc/meminfo", "SReclaimable: 10240 kB\n");
  EXPECT_EQ(free_mebibytes(), 3200 - 2560 + 10 - 100);
}

TEST_F(Gauge, SetsNoBoundWhereNothingCanBeRead) {
  EXPECT_EQ(MemoryGauge(scratch_.path() / "nothing").free_bytes(), UINT64_MAX);
}

TEST(Reservation, IsRefusedBeyondTheRoomOrAtTheCostOfOthers) {
  const Scratch scratch;
  EXPECT_ERROR(Reservation().take(scratch.path(), uint64_t{1} << 60, {}), "its memory is full");
  EXPECT_ERROR(Reservation().take(scratch.path(), 1, [](uint64_t /*left*/) { return false; }),
               "room for its own ranks' next files");
  must(Reservation().take(scratch.path(), 1, {}));
}

}  // namespace
}  // namespace pset::keep
