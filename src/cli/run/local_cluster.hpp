// A whole cluster on this machine's loopback addresses, for `pset up` and `pset run`.
//
// Its state directory holds `hosts`, `key`, `cluster.lock`, and node<i>/ for each daemon, with
// `pid` and `psetd.log` beside the daemon's own files. The job before is kept in previous/.
// The one before that is deleted only once the new job has really begun.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <vector>

#include "base/descriptor.hpp"
#include "cli/run/child.hpp"
#include "cli/run/job_plan.hpp"

namespace pset::cli {

// After the job's end, daemons pass it on, record it and exit by themselves within this time.
constexpr Duration kTimeToStop = std::chrono::seconds(2);
// Disks that take longer are taken to hang.
constexpr Duration kTimeToCommit = std::chrono::seconds(20);

constexpr uint32_t kMaxLocalNodes = 4000;

struct ClusterPlan {
  uint32_t nodes = 3;
  uint32_t nodes_per_rack = 0;  // 0 names no racks
  JobPlan job;

  void add_flags(CLI::App& app);
};

class LocalCluster {
 public:
  // Claims the directory. Fails, and changes nothing, if a cluster is running there.
  explicit LocalCluster(std::filesystem::path state);

  // Starts the daemons and begins the job. Returns once every daemon has it.
  JobId start(const ClusterPlan& plan, const admin::Init& init, Children& children,
              bool outlive_us);
  // The job has got past its start, so it takes its place in the row of jobs that are kept.
  void confirm() const;
  // The number of the node whose daemon this process is, if it is one.
  [[nodiscard]] std::optional<uint32_t> node_of(pid_t pid) const;

 private:
  void set_last_job_aside() const;
  void await_daemons(Children& children, Duration patience, bool with_job) const;

  std::filesystem::path state_;
  Descriptor lock_;
  Descriptor claim_;  // see is_claimed()
  std::vector<pid_t> daemons_;
};

// Whether `pset up` or `pset run` has used this directory.
[[nodiscard]] bool is_local_cluster(const std::filesystem::path& state);
// Where a new job puts the folders of the one before it.
[[nodiscard]] std::filesystem::path previous_directory(const std::filesystem::path& state);
// For the directory of a local cluster's daemon, the cluster's; for any other, itself.
[[nodiscard]] std::filesystem::path state_directory(const std::filesystem::path& dir);
// Whether any of the cluster's daemons is running now, frozen or not, whoever has started them.
[[nodiscard]] bool is_running(const std::filesystem::path& state);
// False if it still is after `limit`.
bool await_exits(const std::filesystem::path& state, Duration limit);
// Whether a new job is starting there, and has yet to set the last one aside.
[[nodiscard]] bool is_claimed(const std::filesystem::path& state);
// Those whose process ids can be found.
[[nodiscard]] std::vector<pid_t> running_daemons(const std::filesystem::path& state);

}  // namespace pset::cli
