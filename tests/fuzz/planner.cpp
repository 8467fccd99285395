// Whatever a planner is asked, every batch that it makes decodes and applies.
#include "planning/planner.hpp"

#include "fuzz/dice.hpp"
#include "support/small_job.hpp"

using namespace pset;

namespace {

class Coordinator {
 public:
  Coordinator() {
    PSET_ASSERT(directory_.apply(index_, {}, {.layout = small_layout()}));
    planner_ = Planner(directory_, index_, now_);
    for (uint32_t rank = 0; rank < 6; ++rank) planner_.submit(request(Attach{.label = {0, rank}}));
    plan();
  }

  void act(Dice& dice) {
    const ProcessId process(dice.roll(10));
    const std::string name(1, static_cast<char>('a' + dice.roll(4)));
    const SetName set{name, directory_.view().last_version(name)};
    const auto submit = [&](Request sample) {
      sample.author = process;
      if (auto varied = dice.variation_of(std::move(sample))) planner_.submit(std::move(*varied));
    };
    switch (dice.roll(10)) {
      case 0:
        now_ += std::chrono::milliseconds(20 * dice.roll());
        return plan();
      case 1:
        return submit(request(Attach{.label = {0, process.value}}));
      case 2:
        return submit(
            request(Publish{{{static_cast<EditKind>(dice.roll(8)), set, {{process.value, 1}}}}}));
      case 3:
        return submit(request(Renew{set}));
      case 4:
        return planner_.arrive(dice.variation_of(Arrival{set, 1, {{1, 3}}}).value_or(Arrival{}),
                               now_);
      case 5:
        return planner_.evict(dice.variation_of(Death{process}).value_or(Death{}));
      case 6:
        return submit(request(Keep{set, process.value}));
      case 7:
        return submit(request(Drain{NodeId(process.value), dice.roll(2) == 0, dice.roll(2) == 0}));
      case 8:
        return submit(request(DeclareDead{Drain{NodeId(process.value)}.nodes()}));
      default:
        return planner_.evict_node(NodeId(process.value), Cause::kNodeSilent);
    }
  }

  void plan() {
    const Duration wall_time = now_.time_since_epoch();
    const Batch batch = planner_.plan({index_.next(), now_, wall_time});
    std::ignore = planner_.stuck_meetings(now_);
    if (batch.changes.empty()) return;
    index_ = index_.next();
    const Batch logged = decode<Batch>(encode(batch)).value();
    for (const Change& change : logged.changes)
      PSET_ASSERT(directory_.apply(index_, wall_time, change));
  }

 private:
  Request request(decltype(Request::action) action) {
    last_id_ = last_id_.next();
    return {.id = last_id_,
            .base = index_,
            .node = NodeId(last_id_.value % 3),
            .action = std::move(action)};
  }

  Directory directory_;
  Index index_{1};
  Time now_{std::chrono::hours(1)};
  Planner planner_{directory_, index_, now_};
  RequestId last_id_;
};

}  // namespace

PSET_FUZZER(bytes) {
  Dice dice(bytes);
  Coordinator coordinator;
  while (!dice.spent()) coordinator.act(dice);
  coordinator.plan();
}
