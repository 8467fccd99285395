// Finds a gray coordinator: one that keeps its quorum, but slows every round because its machine
// loses packets or starves it. It can't tell that from a lossy network or an overloaded job, where
// an election would only do harm. So its first heir compares it with other daemons.
//
// The heir sends it an Echo twice a second. After several slow ones it holds a Trial.
// journal/gray-coordinator.md has the designs that lost.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "agreement/election.hpp"
#include "node/trial.hpp"
#include "overlay/message.hpp"

namespace pset {

class Checkup {
 public:
  // All references must outlive it. See NodeConfig for `processor_time`.
  Checkup(const Log& log, const Patience& patience, const Election& election, Outbox& outbox,
          std::function<Duration()> processor_time);

  // Takes each new routine beat of the present coordinator. An `heir` is among the first to stand.
  void beat(Time now, const Wave& wave, bool heir);
  void receive(Time now, Echo echo);
  // Takes all that this daemon sends as the coordinator.
  void note_sent(const std::vector<Send>& sends);
  // Sends the echoes that are due. Returns the coordinator, now and then, while it is found gray.
  [[nodiscard]] std::optional<NodeId> tick(Time now);
  [[nodiscard]] Time deadline() const { return watch_ ? watch_->round_at : kNever; }

 private:
  struct Watch {
    NodeId coordinator;
    Term term;
    Time round_at;
    Time beat_at;
    Bitmap late;                       // by that beat
    Time rest_until{};                 // after a trial that found nothing
    Time round_began{};                // only this round's echoes can be prompt
    std::optional<Duration> quickest;  // of the coordinator's echoes
    int suspicion = 0;
    int score = 0;  // what this round adds to it
    std::optional<Trial> trial;
  };

  [[nodiscard]] bool is_first_heir(NodeId coordinator, const Bulletin& bulletin) const;
  void note_return(Time now, const Echo& echo);
  [[nodiscard]] bool end_round(Time now);
  void begin_round(Time now);
  [[nodiscard]] std::vector<NodeId> choose_peers() const;
  [[nodiscard]] Duration longest_prompt_echo() const;
  void send(NodeId to, Echo echo);

  const Log& log_;
  const Patience& patience_;
  const Election& election_;
  Outbox& outbox_;
  std::function<Duration()> processor_time_;
  Duration sending_time_{};
  std::optional<Watch> watch_;
};

}  // namespace pset
