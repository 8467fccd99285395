// What a drill and the hosts on its machine share. A *host* is an OS process that holds simulated
// processes of one node. Nothing here is judged: the board only steers the run.
#pragma once

#include <atomic>

#include "history/history.hpp"
#include "rig/gate.hpp"
#include "rig/mapping.hpp"

namespace pset::drill {

// A Load in whole numbers, which can be encoded.
struct ScriptedLoad {
  LoadOp op = LoadOp::kLatest;
  Nanos gap{};  // the mean time between two calls in the whole job
  uint32_t zipf_thousandths = 0;
  Nanos from{};
  Nanos until{};
  PSET_FIELDS(op, gap, zipf_thousandths, from, until)
};

// The part of the plan that hosts need.
struct Script {
  Job job;
  std::vector<ScriptedLoad> loads;
  std::vector<uint32_t> watched;  // the sets that victims are drawn from
  PSET_FIELDS(job, loads, watched)
};

struct Order {
  enum class Kind : uint8_t {
    kStorm,  // everyone asks for the latest `set`, `at`
    kPublish,
    kFinish
  };
  Kind kind = Kind::kStorm;
  Nanos at{};
  uint32_t occurrence = 0;
  uint32_t slot = 0;  // that publishes
  uint32_t set = 0;
  uint32_t count = 0;
};

struct SlotState {
  // ---- Written by its host ----
  std::atomic<Nanos> ready;     // when it first held every set of the layout
  std::atomic<uint64_t> epoch;  // that it holds; 0 while it is out
  std::atomic<uint32_t> id;
  std::atomic<bool> rebuilding;  // on a set with no vacant rank
  std::atomic<bool> finished;
  // ---- Written by the drill ----
  std::atomic<bool> woken;    // from a freeze; the host clears it
  std::atomic<bool> alone;    // that freeze spared its daemon
  std::atomic<bool> protect;  // a publish or a change should swap out another, if it can
};

class Board {
 public:
  struct Shared {  // NOLINT(clang-analyzer-optin.performance.Padding): see storm_answers
    Gate meetings;
    std::atomic<uint32_t> live;  // processes, over which the load is spread
    std::atomic<Nanos> start;    // zero until then
    std::atomic<bool> load_stopped;
    std::atomic<uint64_t> orders_posted;
    // Every host writes it at once, so it has a cache line of its own.
    alignas(64) std::atomic<uint64_t> storm_answers;
  };

  static Board create(const std::filesystem::path& file, const Script& script);
  static Board open(const std::filesystem::path& file);

  [[nodiscard]] const Script& script() const { return script_; }
  [[nodiscard]] Shared& shared() const;
  [[nodiscard]] SlotState& slot(uint32_t slot) const;
  // For one of the script's watched sets. It may lag by a second or so.
  [[nodiscard]] std::atomic<bool>& is_member(uint32_t slot, uint32_t set) const;

  // Hosts read it when their doorbell rings.
  void post(const Order& order);
  // The orders from number `next` on, which it advances. Very old ones are lost.
  [[nodiscard]] std::vector<Order> read_orders(uint64_t& next) const;

  // Whether some host has written down the list that has this digest.
  [[nodiscard]] bool is_listed(uint64_t digest) const;
  void set_listed(uint64_t digest);

 private:
  struct Fixed;
  Board(Mapping file, Script script) : file_(std::move(file)), script_(std::move(script)) {}
  [[nodiscard]] Fixed& fixed() const;

  Mapping file_;
  Script script_;
};

}  // namespace pset::drill
