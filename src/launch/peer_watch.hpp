// What a launcher can find out about the job's daemons when it has lost touch with them: whether
// too few are running for a majority. It can't tell whether they have ended or will be back.
#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "local/admin.hpp"
#include "local/job_note.hpp"
#include "wire/port_survey.hpp"

namespace pset::launch {

// That of the daemon which left the note.
[[nodiscard]] Result<Identity> identity_in(const JobNote& note);

class PeerWatch {
 public:
  // Follows the daemon in `dir`, in a thread of its own.
  PeerWatch(const std::filesystem::path& dir, Duration patience);

  // That daemon runs, and has been left without a majority's daemons for the whole of the patience.
  [[nodiscard]] bool is_stranded() const { return stranded_; }
  // As PortSurvey::look(), also once that daemon has gone. The roster may be a second old, so its
  // log must show no change since, or else no other daemon may be listening.
  [[nodiscard]] std::optional<Time> look();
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

  void watch(const std::stop_token& stop, const std::filesystem::path& dir, Duration patience);
  [[nodiscard]] Result<admin::Status> follow_roster(const std::filesystem::path& dir);
  [[nodiscard]] std::optional<Time> look(Survey& survey);

  std::mutex mutex_;
  std::shared_ptr<const Peers> peers_;  // the last known: a daemon may come back with an empty disk
  std::condition_variable_any bell_;
  bool wants_check_ = false;  // of the log
  Time checked_;              // it showed then that peers_ is the roster
  Survey own_{PortSurvey::Proof::kHalfRefuse};
  Survey strict_{PortSurvey::Proof::kAndNoOtherListens};
  std::atomic<bool> stranded_ = false;
  // The thread's own.
  std::pair<uint32_t, uint32_t> sizes_;  // voters and seats: no two rosters have both alike
  std::optional<Index> known_at_;        // peers_ has the changes up to here
  std::jthread thread_;
};

}  // namespace pset::launch
