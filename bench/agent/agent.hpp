// One process's client of the system under test. Calls block for as long as it takes, since the
// crew keeps the time limit, and throw on a wrong answer. Those that wait for an answer return its
// digest.
#pragma once

#include <memory>
#include <stdexcept>

#include "agent/plan.hpp"

namespace pset::bench {

class Agent {
 public:
  virtual ~Agent() = default;

  // Makes the connections that steps like this one need. Not timed.
  virtual void prepare(const Step& /*step*/) {}

  // ---- For an author ----
  virtual void publish(const Step& /*step*/) { unable(); }
  // Does what it takes for the others to learn of a crash, unless the system notices by itself.
  virtual void report_crash(const Step& /*step*/) {}

  // ---- For a reader ----
  // One linearizable read. False if the system was unable to answer.
  virtual bool read_once() { unable(); }

  // ---- For the others ----
  virtual uint64_t await_news(const Step& /*step*/) { unable(); }
  // Learns of the fault, arrives at the meeting, and waits until all have.
  virtual uint64_t rebuild(const Step& step) = 0;
  // A linearizable read by each of the step's readers, all under way at once.
  virtual uint64_t read_latest(const Step& /*step*/) { unable(); }

 private:
  [[noreturn]] static void unable() { throw std::logic_error("this system has no such call"); }
};

// The agent keeps references to its arguments.
std::unique_ptr<Agent> make_pset_agent(const Part& part, bool offering);
std::unique_ptr<Agent> make_floor_agent(const Setup& setup, const Part& part);
std::unique_ptr<Agent> make_peer_agent(const Setup& setup, const Part& part);

}  // namespace pset::bench
