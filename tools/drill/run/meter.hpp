// Records what the daemons cost, and how their log advances.
#pragma once

#include "run/agenda.hpp"
#include "run/survey.hpp"

namespace pset::drill {

class Meter {
 public:
  Meter(Agenda& agenda, Journal& journal, const Board& board, const Cluster& cluster,
        Survey& survey)
      : agenda_(agenda), journal_(journal), board_(board), cluster_(cluster), survey_(survey) {}

  // Costs count from begin() to end(), for daemons that run at the end.
  void begin();
  void end();

  // Notes one daemon's commit index and term. It is another daemon each time, so that none is
  // slowed.
  void sample();
  void keep_sampling();

  // Counts the messages of each daemon that forwards, from now until the storm is answered. Leaves
  // handle far fewer, and asking all of them would be a storm of its own.
  void begin_storm(uint32_t occurrence);
  // Call it once the storm has been released.
  void end_storm(uint32_t occurrence);

 private:
  struct Storm {
    Nanos begin{};
    uint64_t answers = 0;  // what the board will show when all have theirs
    std::vector<uint32_t> relays;
    std::vector<std::optional<admin::Status>> before;
  };
  struct Baseline {
    Nanos time{};
    Nanos cpu{};
    uint64_t messages = 0;
    uint64_t retransmissions = 0;
  };

  void await_answers(uint32_t occurrence, Nanos deadline);

  Agenda& agenda_;
  Journal& journal_;
  const Board& board_;
  const Cluster& cluster_;
  Survey& survey_;
  std::map<uint32_t, Baseline> baselines_;
  std::map<uint32_t, Storm> storms_;
  size_t samples_ = 0;
};

}  // namespace pset::drill
