// The Membership of a world that is restarted. Its members are slots, which the pool lends to it.
#pragma once

#include <vector>

#include "launch/membership/membership.hpp"
#include "launch/membership/slot_pool.hpp"

namespace pset::launch {

class WorldSlots : public Membership {
 public:
  WorldSlots(const Plan& plan, JobObserver& job, SlotPool& pool, std::deque<Event>& events)
      : Membership(plan, job, events), pool_(pool), lease_(pool.ledger(), plan.many_worlds) {}

  void open() override;
  void serve(Time now) override;
  [[nodiscard]] Lease lease() override { return lease_.read(); }
  void arrive(const Ending& ending) override;
  void linger() override { lingering_ = true; }
  void leave() override { lease_.note_ranks_gone(); }
  void end_world(const End& end) override;
  [[nodiscard]] bool has_moved_on() override;
  void give_slots_back() override;

 private:
  void follow(const pset_view& view) override;
  [[nodiscard]] bool is_current(const pset_view& latest) override;

  void ask_for_end(Time now);
  [[nodiscard]] bool has_ended(const View& view) const;
  void begin_world(SlotPool::Meeting& meeting);
  [[nodiscard]] std::vector<std::string> name_lost_nodes(const World& world) const;
  [[nodiscard]] std::optional<Checked> check();

  SlotPool& pool_;
  WorldLease lease_;
  std::map<uint64_t, SetHandle> versions_;  // of the last two worlds, by World::restarts
  bool lingering_ = false;
  bool running_ = false;         // from a Met until arrive()
  SetHandle set_;                // of the last Met
  std::optional<EndWorld> end_;  // until the log has answered
  Errand<Result<>> ending_;
  Time ask_at_;
  bool is_end_refused_ = false;  // since a later attempt has met without this node
};

}  // namespace pset::launch
