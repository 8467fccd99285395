#include "launch/speed/lost_time.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>

#include "os/cpu_mask.hpp"
#include "os/procfs.hpp"

namespace pset::launch {
namespace {

// A look at all of the job's processes is dear, and a rank that waits less than this needs none.
constexpr double kNotableWait = 0.03;
// A share is of the time in which the rank was runnable, so that ranks with more and less work
// compare. But one that only wakes now and then waits for most of that on any node.
constexpr double kLeastRunnable = 0.25;
// A rank that was runnable for more of the time was hardly stopped.
constexpr double kNearlyAll = 0.95;

template <size_t kCount>
std::array<double, kCount> numbers_at(const char* text) {
  std::array<double, kCount> numbers{};
  for (double& number : numbers) {
    char* end = nullptr;
    number = static_cast<double>(std::strtoull(text, &end, 10));
    text = end;
  }
  return numbers;
}

double seconds_of(double clock_ticks) {
  return clock_ticks / static_cast<double>(sysconf(_SC_CLK_TCK));
}

}  // namespace

LostTime::LostTime(const std::vector<Cpus>& cpus) {
  for (const Cpus& own : cpus) ranks_.push_back({own});
}

SpeedSample LostTime::measure(Time now, const std::vector<pid_t>& programs, pid_t daemon) {
  elapsed_ = std::chrono::duration<double>(now - std::exchange(measured_, now)).count();
  read_cpus();
  SpeedSample worst;
  std::optional<std::vector<JobProcess>> job;
  for (size_t position = 0; position < ranks_.size(); ++position) {
    Rank& rank = ranks_[position];
    const std::optional<ThreadTimes> times = read_threads(rank, programs[position]);
    const double runnable = times ? times->ran + times->waited : 0;
    const double whole = std::max(runnable, kLeastRunnable * elapsed_);
    if (times && times->waited >= kNotableWait * whole) {
      if (!job) job = read_job(daemon);
      // The rank may also have waited for the job's own threads.
      const double taken = std::min(times->waited, used_by_others(rank, *job));
      worst.to_others = std::max(worst.to_others, taken / whole);
    } else {
      rank.used_by_job.reset();
    }
    if (!times) continue;
    const double stolen =
        lately_on(rank.cpus).value_or(CpuTimes()).stolen / static_cast<double>(rank.cpus.size());
    worst.to_hypervisor = std::max(worst.to_hypervisor, stolen / elapsed_);
    if (runnable >= kNearlyAll * elapsed_) continue;
    if (state_of(programs[position]).stopped) worst.is_stopped = rank.was_ever_stopped = true;
    if (rank.was_ever_stopped)
      worst.absent = std::max(worst.absent, 1 - (runnable + stolen) / elapsed_);
  }
  return worst;
}

bool LostTime::was_busy(uint32_t cpu) const {
  const std::optional<CpuTimes> times = lately_on({cpu});
  return times && 2 * times->idle <= elapsed_;
}

void LostTime::read_cpus() {
  const std::map<uint32_t, CpuTimes> before = std::exchange(totals_, {});
  lately_.clear();
  const std::string text = contents_of("/proc/stat");
  constexpr std::string_view kMark = "\ncpu";  // the first line, which has the sums, lacks it
  for (size_t at = 0; (at = text.find(kMark, at)) != std::string::npos;) {
    at += kMark.size();
    const auto [number, user, nice, system, idle, io_wait, hard, soft, stolen] =
        numbers_at<9>(&text[at]);
    const auto cpu = static_cast<uint32_t>(number);
    const CpuTimes& total = totals_[cpu] = {seconds_of(idle + io_wait), seconds_of(stolen)};
    if (const auto old = before.find(cpu); old != before.end())
      lately_[cpu] = {total.idle - old->second.idle, total.stolen - old->second.stolen};
  }
}

// A rank of one CPU loses it in its first thread as in any other, and a node may have many such.
std::optional<LostTime::ThreadTimes> LostTime::read_threads(Rank& rank, pid_t program) {
  const std::map<pid_t, ThreadTimes> before = std::exchange(rank.threads, {});
  if (program == 0) return std::nullopt;
  std::optional<ThreadTimes> worst;
  for (const pid_t thread : rank.cpus.size() > 1 ? threads_of(program) : Processes{{program}}) {
    const std::string text =
        contents_of(fmt::format("/proc/{}/task/{}/schedstat", program, thread));
    if (text.empty()) continue;
    const auto [ran_ns, waited_ns] = numbers_at<2>(text.c_str());
    const ThreadTimes& total = rank.threads[thread] = {ran_ns / 1e9, waited_ns / 1e9};
    const auto old = before.find(thread);
    if (old == before.end()) continue;
    const ThreadTimes lately{total.ran - old->second.ran, total.waited - old->second.waited};
    if (!worst) worst = lately;
    // The busiest thread shows for how long the rank was runnable.
    const double runnable = std::max(worst->ran + worst->waited, lately.ran + lately.waited);
    worst->waited = std::max(worst->waited, lately.waited);
    worst->ran = runnable - worst->waited;
  }
  return worst;
}

std::vector<LostTime::JobProcess> LostTime::read_job(pid_t daemon) {
  Processes processes = family_of(getpid());
  if (!processes.is_whole || processes.has_hidden) return {};
  if (daemon != 0) processes.seen.push_back(daemon);
  std::vector<JobProcess> job;
  for (const pid_t pid : processes) {
    const ProcessState state = state_of(pid);
    // Linux credits nobody with the time of children for which their parent does not wait.
    if (state.unknown || (state.ignored >> (SIGCHLD - 1) & 1) != 0) return {};
    job.push_back({CpuMask::allowed(pid), seconds_of(static_cast<double>(state.cpu_ticks))});
  }
  return job;
}

// All time of a process that may run on those CPUs is taken to be spent there.
double LostTime::used_by_others(Rank& rank, const std::vector<JobProcess>& job) const {
  const std::optional<double> before = std::exchange(rank.used_by_job, std::nullopt);
  if (job.empty()) return 0;
  double used = 0;
  for (const JobProcess& process : job) {
    if (std::ranges::find_first_of(process.cpus, rank.cpus) != process.cpus.end())
      used += process.used;
  }
  rank.used_by_job = used;
  const std::optional<CpuTimes> times = lately_on(rank.cpus);
  if (!before || !times || used < *before) return 0;
  const double all = elapsed_ * static_cast<double>(rank.cpus.size());
  return std::max(all - times->idle - times->stolen - (used - *before), 0.);
}

std::optional<LostTime::CpuTimes> LostTime::lately_on(const Cpus& cpus) const {
  CpuTimes sum;
  for (const uint32_t cpu : cpus) {
    const auto found = lately_.find(cpu);
    if (found == lately_.end()) return std::nullopt;
    sum.idle += found->second.idle;
    sum.stolen += found->second.stolen;
  }
  return sum;
}

}  // namespace pset::launch
