// A node that was away for long at the job's end finds that the other daemons have gone. It can't
// tell that from their crash or restart, so commands can only give up, and say why.
#pragma once

#include <atomic>
#include <filesystem>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "wire/prober.hpp"

namespace pset::cli {

// Finds out, a few at a time, which daemons' ports refuse a call. Silence shows nothing.
class PortSurvey {
 public:
  PortSurvey(Address self, std::vector<Address> voters);
  PortSurvey(PortSurvey&&) = delete;
  ~PortSurvey();

  // Takes the answers so far, and asks some more; it does not wait. True if so many refuse that no
  // majority can be running, even beyond a cut.
  [[nodiscard]] bool finds_no_majority();

 private:
  uv_loop_t loop_{};
  std::optional<Prober> prober_;
  std::vector<Address> voters_;
  std::set<Address> refusing_;  // when they were last asked
  uint64_t turn_ = 0;
};

// Watches, in a thread of its own, for the daemon in `dir` to be left without a majority's daemons.
class StrandWatch {
 public:
  StrandWatch(const std::filesystem::path& dir, Duration patience);
  // For the whole of the patience.
  [[nodiscard]] bool is_stranded() const { return stranded_; }

 private:
  void watch(const std::stop_token& stop, const std::filesystem::path& dir, Duration patience);

  std::atomic<bool> stranded_ = false;
  std::jthread thread_;
};

}  // namespace pset::cli
