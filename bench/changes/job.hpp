// A planner and a replica that applies its entries, with no network.
#pragma once

#include <algorithm>
#include <ctime>

#include "planning/planner.hpp"

namespace pset {

using Ids = std::vector<uint32_t>;

template <class Step>
void time_step(double& longest_ms, Step step) {
  const std::clock_t began = std::clock();
  step();
  longest_ms =
      std::max(longest_ms, 1e3 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC);
}

// Processes that are in no set are spares.
class Job {
 public:
  // Sixteen on each node.
  explicit Job(uint32_t processes)
      : Job(processes, {}, {}, [](uint32_t rank) { return rank / 16; }) {}
  template <class NodeOf>
  Job(uint32_t processes, const Layout& layout, Family family, NodeOf node_of)
      : directory(founded(layout)) {
    for (uint32_t rank = 0; rank < processes; ++rank) {
      send(Attach{.label = {0, rank}, .family = family}, node_of(rank));
      // Not settle(), which would wait out the layout's start-up limit.
      if (rank % 16384 == 0) apply(encode(plan()));
    }
    while (planner.has_bulk()) apply(encode(plan()));
    settle();
  }

  void send(decltype(Request::action) action, uint32_t node = 0) {
    request_ = request_.next();
    planner.submit({request_, index, NodeId(node), {}, std::move(action)});
  }
  // As many of the edits as the limits allow, in changes of `each`.
  template <class Make>
  void build(size_t count, size_t each, Make make) {
    for (size_t first = 0; first < count; first += each) {
      send(publish(std::min(each, count - first), [&](size_t step) { return make(first + step); }));
      settle();
    }
  }
  template <class Make>
  static Publish publish(size_t count, Make make) {
    Publish made;
    for (size_t number = 0; number < count; ++number) made.edits.push_back(make(number));
    return made;
  }
  void kill(const Ids& ids) {
    for (const uint32_t id : ids) planner.evict({ProcessId(id)});
  }
  [[nodiscard]] SetName current(const std::string& name) const {
    return {name, directory.view().last_version(name)};
  }

  // Carries out what has been sent.
  void measure(std::string_view title) {
    worst_ = {};
    settle();
    fmt::print("{:<58} {:>7.1f} {:>7.1f} {:>9}  {}\n", title, worst_.plan_ms, worst_.apply_ms,
               worst_.bytes, worst_.refusal.substr(0, 60));
  }

  void settle() {
    for (; planner.has_bulk() || planner.deadline() != kNever; now += std::chrono::seconds(1)) {
      std::string entry;
      time_step(worst_.plan_ms, [&] { entry = encode(plan()); });
      if (entry.empty()) continue;
      worst_.bytes = std::max(worst_.bytes, entry.size());
      time_step(worst_.apply_ms, [&] { apply(entry); });
    }
  }
  [[nodiscard]] Batch plan() {
    return planner.plan({index.next(), now, now.time_since_epoch(), {}});
  }
  void apply(const std::string& entry) {
    const Batch batch = decode<Batch>(entry).value();
    index = index.next();
    for (const Change& change : batch.changes) {
      const Result<> applied = directory.apply(index, now.time_since_epoch(), change);
      PSET_ASSERT(applied.has_value());
      for (const Outcome& outcome : change.outcomes) worst_.refusal = outcome.message;
    }
  }

  Time now = Time(std::chrono::hours(1));
  Directory directory;
  Index index;
  Planner planner{directory, index, now};

 private:
  struct Worst {
    double plan_ms = 0;
    double apply_ms = 0;
    size_t bytes = 0;
    std::string refusal;
  };

  static Directory founded(const Layout& layout) {
    Directory first;
    const Result<> applied = first.apply({}, {}, {.layout = layout});
    PSET_ASSERT(applied.has_value());
    return first;
  }

  RequestId request_;
  Worst worst_;
};

}  // namespace pset
