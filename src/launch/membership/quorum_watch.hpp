// What a launcher can find out about the job's daemons when it has lost touch with them: whether
// too few are running for a majority. It can't tell whether they have ended or will be back.
#pragma once

#include <atomic>
#include <optional>
#include <thread>

#include "launch/policy/options.hpp"
#include "local/admin.hpp"
#include "local/job_note.hpp"
#include "wire/port_survey.hpp"

namespace pset::launch {

// That of the daemon which left the note.
[[nodiscard]] Result<Identity> identity_in(const JobNote& note);

class PeerWatch {
 public:
  // Follows the daemon of `plan`, in a thread of its own.
  explicit PeerWatch(const Plan& plan);

  // That daemon runs, and has been left without a majority's daemons for the whole of the patience.
  [[nodiscard]] bool is_stranded() const { return stranded_; }

 private:
  void watch(const std::stop_token& stop);
  [[nodiscard]] bool is_alone();

  const Plan& plan_;
  std::atomic<bool> stranded_ = false;
  // The thread's own.
  std::pair<uint32_t, uint32_t> sizes_;  // voters and seats: no two rosters have both alike
  std::optional<PortSurvey>
      survey_;  // of the last known: a daemon may come back with an empty disk
  std::jthread thread_;
};

}  // namespace pset::launch
