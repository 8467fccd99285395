// Gets the parts that a node's ranks lack at a world's start, from any launcher that has them. It
// is a piece of the Machine, and as pure.
//
// A failed fetch or question shows nothing, and is made again. A part is missing only when every
// launcher has said that it has no sound copy, or is gone. Patience is counted in surveys, so time
// in which this node is out of touch counts against nobody.
#pragma once

#include "keep/effects.hpp"
#include "keep/placement.hpp"
#include "keep/streams.hpp"

namespace pset::keep {

class Fetcher {
 public:
  static constexpr Duration kSurveyInterval = std::chrono::seconds(1);
  // For a launcher that does not answer, and of which the log has no process.
  static constexpr uint32_t kSurveysUntilGone = 10;
  // With failures and no success, before this node asks to be swapped.
  static constexpr uint32_t kSurveysUntilSwap = 6;
  // At one time. Launchers that are out of the job have places of their own, since each silent one
  // holds its place for seconds, and a long job has hundreds of them.
  static constexpr size_t kMostQuestions = 64;
  // For those, once two surveys have found no holder.
  static constexpr size_t kMostLateQuestions = 512;

  // It takes out of `placement.holders` those that turn out to have no sound copy.
  Fetcher(CheckpointId id, const std::vector<uint32_t>& lacking, Placement& placement,
          uint32_t streams);

  void surveyed(const std::vector<Peer>& peers);
  void answered(Address peer, const Result<Runs>& held);
  void fetched(uint32_t rank, const Result<Checksum>& checksum);
  void flush(Duration now, std::vector<Effect>& effects);

  // Once it is over: the ranks whose parts nobody has.
  [[nodiscard]] std::optional<Runs> missing() const;

 private:
  struct Need {
    std::optional<Address> from;  // while a fetch runs
    uint32_t attempts = 0;
    Duration due{};
  };
  // A launcher that is not in the world.
  struct Outsider {
    std::optional<std::vector<uint32_t>> held;  // nothing until it answers, or after a failed fetch
    bool live = false;
    bool to_ask = false;
    uint32_t absences = 0;

    [[nodiscard]] bool is_awaited() const { return !held && absences < kSurveysUntilGone; }
  };

  [[nodiscard]] std::vector<Address> holders_of(uint32_t rank) const;
  [[nodiscard]] Runs unheld() const;
  void ask_outsiders(std::vector<Effect>& effects);
  void note_failure(const std::string& why);

  CheckpointId id_;
  Placement& placement_;
  uint32_t streams_;
  std::map<uint32_t, Need> needs_;
  std::optional<std::map<Address, Outsider>> outsiders_;  // from the first survey on
  std::set<Address> questions_;                           // that are under way
  Duration now_{};
  bool surveying_ = false;
  uint32_t surveys_ = 0;
  Duration survey_at_{};
  std::optional<uint32_t> failing_for_;  // so many surveys
  std::string complaint_;                // to give way with
  bool complained_ = false;
};

}  // namespace pset::keep
