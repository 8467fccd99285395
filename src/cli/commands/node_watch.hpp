// Watches the job through one node's daemon, and through the others when that can't tell.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <tuple>

#include "cli/commands/empty_watch.hpp"
#include "cli/commands/job_sight.hpp"
#include "cli/history/remote_log.hpp"
#include "local/job_note.hpp"

namespace pset::cli {

class NodeWatch {
 public:
  NodeWatch(std::filesystem::path dir, Duration patience, JobId meant)
      : dir_(std::move(dir)), patience_(patience), meant_(meant) {}

  // Takes about one kWaitInterval, unless it finds the end.
  Sight look();

 private:
  using LogStamp = std::tuple<ino_t, off_t, time_t, long>;

  [[nodiscard]] JobId run() const { return meant_ != JobId() ? meant_ : job_; }
  [[nodiscard]] bool is_another(JobId job) const {
    return meant_ != JobId() && job != JobId() && job != meant_;
  }

  Sight look_beside_empty_daemon(const admin::Status& status);
  bool finds_no_majority(const std::vector<Address>& among);
  bool may_have_missed_the_end();
  Result<> check_directory();
  void follow(JobId job);
  void learn_from(const admin::Status& status);
  bool log_has_changed();
  std::optional<End> learn_from_log(bool has_answered);
  Sight look_elsewhere(const std::optional<Error>& lost);

  std::filesystem::path dir_;
  Duration patience_;
  JobId meant_;  // as given, or else the first run that was seen at work
  Time began_ = current_time();
  std::optional<JobNote> note_;
  // Until then the note may be an earlier job's, unless its daemon has answered.
  Time sure_at_ = began_ + kHandoverTime;
  Time accounted_until_;  // the job can't have ended unheard before then
  JobId job_;
  std::pair<uint32_t, uint32_t> sizes_;  // voters and seats: no two rosters have both alike
  std::vector<Address> peers_;
  std::vector<Address> hosts_;  // those that its daemon was given, for as long as there is no job_
  Index known_;                 // no entry up to it ends the job
  LogStamp log_stamp_;
  bool told_of_no_calls_ = false;
  std::optional<RemoteLog> remote_;
  std::optional<PortSurvey> survey_;
  std::optional<EmptyWatch> empty_;
};

}  // namespace pset::cli
