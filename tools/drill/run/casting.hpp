// Chooses whom an occurrence hits.
#pragma once

#include "run/survey.hpp"

namespace pset::drill {

class Casting {
 public:
  virtual ~Casting() = default;
  // Whether this machine may have a part in it.
  [[nodiscard]] virtual bool concerns(uint32_t occurrence) const = 0;
  // Makes the right daemons' syncs announce a round at the gate.
  virtual void follow_rounds() = 0;
  // False while it has to wait for a coordinator.
  [[nodiscard]] virtual bool is_ready(uint32_t occurrence) = 0;
  // Nodes or slots, ascending; for a publish, its author. Nothing if this machine has no part.
  [[nodiscard]] virtual Result<std::optional<std::vector<uint32_t>>> choose(
      uint32_t occurrence) = 0;
};

// For a machine that runs the whole job, and so can look at it.
class CastingBySight : public Casting {
 public:
  CastingBySight(const Plan& plan, const Board& board, Survey& survey)
      : plan_(plan), board_(board), survey_(survey) {}

  [[nodiscard]] bool concerns(uint32_t /*occurrence*/) const override { return true; }
  void follow_rounds() override { survey_.find_coordinator(); }
  [[nodiscard]] bool is_ready(uint32_t occurrence) override;
  [[nodiscard]] Result<std::optional<std::vector<uint32_t>>> choose(uint32_t occurrence) override;

 private:
  const Plan& plan_;
  const Board& board_;
  Survey& survey_;
  uint32_t joiners_ = 0;
};

}  // namespace pset::drill
