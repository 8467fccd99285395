// Nothing that a local process or an operator sends can crash its daemon, or stop the job's log.
#include "desk/desk.hpp"

#include "fuzz/dice.hpp"
#include "local/admin.hpp"
#include "support/small_job.hpp"

using namespace pset;

namespace {

ToDesk sample(Dice& dice, const Node& node) {
  const ProcessId process(dice.roll(6));
  const SetName set{"a", node.directory().view().last_version("a")};
  const Request attach{.id = RequestId(dice.roll()),
                       .base = node.applied(),
                       .action = Attach{.label = {0, process.value}}};
  const std::array<ToDesk, 6> samples{Hello{},        Submit{attach},
                                      Claim{process}, Arrival{set, 1, {{process.value, 1}}},
                                      Recall{1, set}, Fetch{Index(1)}};
  return samples.at(dice.roll(samples.size()));
}

}  // namespace

PSET_FUZZER(bytes) {
  std::ignore = decode<ToDesk>(bytes);
  std::ignore = decode<ToClient>(bytes);
  std::ignore = decode<admin::Request>(bytes);
  std::ignore = decode<admin::Reply>(bytes);

  Dice dice(bytes);
  SmallJob job(1);
  Desk desk(job.node(0));
  const auto flush = [&](Node& node, Time now) {
    desk.before_flush(now);
    Effects effects = node.flush(now);
    std::ignore = desk.after_flush(now, effects);
    PSET_ASSERT(!effects.stop || effects.stop->status == PSET_ENDED);
    return effects;
  };
  for (int turns = 0; turns < 100 && !dice.spent(); ++turns) {
    const ConnectionId connection(1 + dice.roll(3));
    if (dice.roll(16) == 1) {
      desk.closed(connection);
    } else if (auto message = dice.variation_of(sample(dice, job.node(0)))) {
      desk.receive(job.now(), connection, std::move(*message));
    }
    for (unsigned calm = dice.roll(6); calm > 0; --calm) {
      job.turn(std::chrono::milliseconds(4 * dice.roll()), flush);
    }
  }
}
