// What a launcher can find out about the job's daemons when it has lost touch with them: whether
// too few are running for a majority. It can't tell whether they have ended or will be back.
#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "launch/plan.hpp"
#include "launch/witnesses.hpp"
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
  // Call it at each tick.
  void tend(Time touch_until);
  // As PortSurvey::look(), also once that daemon has gone, but nothing while daemons are hidden. If
  // other daemons tell of a roster that this node has missed, none of them may be listening. That
  // takes a moment to show, so only a series of looks is to be believed.
  [[nodiscard]] std::optional<Deserted> look();
  // For the answers to look(); -1 before the first.
  [[nodiscard]] int descriptor() const { return own_.ports ? own_.ports->descriptor() : -1; }

 private:
  struct Peers {
    Address self;
    std::vector<Address> voters;
  };
  // One thread's.
  struct Survey {
    PortSurvey::Proof proof;
    std::optional<Identity> greeter;
    std::shared_ptr<const Peers> peers;
    std::optional<PortSurvey> ports;
  };

  void watch(const std::stop_token& stop);
  [[nodiscard]] Result<admin::Status> follow_roster();
  [[nodiscard]] std::optional<Time> look(Survey& survey);

  const Plan& plan_;
  std::mutex mutex_;
  std::shared_ptr<const Peers> peers_;  // the last known: a daemon may come back with an empty disk
  std::optional<std::set<Address>> late_;  // news for the witnesses
  std::condition_variable_any bell_;
  bool wants_check_ = false;  // of the roster
  bool outdated_ = false;     // one has shown that peers_ is
  std::optional<Witnesses> witnesses_;
  std::shared_ptr<const Peers> witnessed_;
  Survey own_{PortSurvey::Proof::kHalfRefuse};
  Survey strict_{PortSurvey::Proof::kAndNoOtherListens};
  std::atomic<bool> stranded_ = false;
  // The thread's own.
  std::pair<uint32_t, uint32_t> sizes_;  // voters and seats: no two rosters have both alike
  std::vector<admin::Seat> roster_;
  JobId job_;
  Index known_at_;  // peers_ has the changes up to here
  std::jthread thread_;
};

}  // namespace pset::launch
