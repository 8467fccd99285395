// A daemon that has come back empty at the job's end is like the first of a job that has yet to
// begin. Only time tells them apart: the next job's other daemons would come.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "local/admin.hpp"
#include "wire/port_survey.hpp"

namespace pset::cli {

[[nodiscard]] inline bool knows_its_job(const admin::Status& status) {
  return status.job != JobId() && !status.unsure;
}

[[nodiscard]] inline bool was_told_of_its_end(const admin::Status& status) {
  return status.end_nearby && !status.next_run_shows;
}

// Those of its roster that can be called.
[[nodiscard]] std::vector<Address> hosts_in(const admin::Status& status);

class EmptyWatch {
 public:
  struct Verdict {
    bool alone = false;  // no majority of the hosts has a daemon
    // It holds once it has been given at every look for the whole of the patience.
    std::optional<Error> lost;
  };

  // It probes some of the hosts once in each `step`.
  EmptyWatch(std::filesystem::path dir, Duration patience, Duration step);

  // For a daemon that does not know its job, or is out of touch before it has caught up. It does
  // not wait for other nodes. For a paused daemon, give its last status that had the roster.
  [[nodiscard]] Verdict look(const admin::Status& status);

 private:
  [[nodiscard]] bool finds_no_majority(const admin::Status& status);

  std::filesystem::path dir_;
  Duration patience_;
  Duration step_;
  Time next_at_;
  std::optional<PortSurvey> survey_;
  bool greets_ = false;
  Duration alone_for_{};  // a pause counts for one step
};

}  // namespace pset::cli
