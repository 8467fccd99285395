// The work on the bare tree of bench/floor, which knows only crashes.
#include "agent/agent.hpp"
#include "agent/huddle.hpp"
#include "agent/local_socket.hpp"

namespace pset::bench {
namespace {

class FloorAgent final : public Agent {
 public:
  FloorAgent(const Setup& setup, const Part& part)
      : setup_(setup),
        part_(part),
        huddle_(part.directory),
        daemon_(local_socket(::connect, part.directory)) {}

  uint64_t rebuild(const Step& step) override {
    if (part_.role != Role::kNode) return 0;
    if (huddle_.arrive(step.crash, setup_.ranks / part_.ranks)) {
      checked(::send(daemon_.get(), "", 1, 0), "send");
    }
    huddle_.await_release(step.crash);
    return step.crash;
  }

 private:
  const Setup& setup_;
  const Part& part_;
  Huddle huddle_;
  Descriptor daemon_;
};

}  // namespace

std::unique_ptr<Agent> make_floor_agent(const Setup& setup, const Part& part) {
  return std::make_unique<FloorAgent>(setup, part);
}

}  // namespace pset::bench
