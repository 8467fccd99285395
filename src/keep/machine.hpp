// One node's share of one world's checkpoints in memory: events in, effects out. It reads no clock
// and makes no system call. Messages may be lost, repeated and reordered, and any copy may fail.
//
// - A checkpoint is committed in the log only once every rank's part is on two nodes, and no part
//   is dropped until a newer checkpoint is committed or the world has given it up.
// - A world restores the log's last checkpoint for all of its ranks or for none. Two fences settle
//   that: one for what each node holds, and one for whether each has fetched what it lacked.
// - A node then copies those of its ranks' parts that their buddies lack. The ranks start after
//   one try, and what has failed is tried again for as long as that checkpoint is the last.
//   So is a second copy that is found to be lost later.
// - Checkpoints are settled one at a time, in rounds. Each node reports its subtree's oldest
//   unsettled checkpoint, and the root's verdict comes back down.
// - A round that fails is followed by a roll call, which waits for no seal. It finds the highest
//   number that any rank has passed over. All skip up to that, so ranks that have drifted apart
//   seal the same number next.
// - A rank that has skipped a number fails the round without another seal, since others may be
//   waiting for that commit.
#pragma once

#include <functional>
#include <map>
#include <string_view>
#include <vector>

#include "keep/fetcher.hpp"

namespace pset::keep {

struct World {
  SetName set;
  uint32_t size = 0;
  std::vector<uint32_t> ranks;  // of this node, rising
  Address address;
  std::string rack;
  uint32_t slots = 0;  // of this node, which may be more than its ranks
};

class Machine {
 public:
  // How long a rank waits for its last checkpoint. Until that is settled it then skips new ones.
  static constexpr Duration kPatience = std::chrono::seconds(10);
  static constexpr Duration kResendInterval = std::chrono::seconds(1);
  static constexpr Duration kLongestRetryPause = std::chrono::seconds(5);
  static constexpr uint32_t kAttempts = 4;  // for each copy of a new checkpoint

  // Whether a part that this node has was written for the role that its rank has now.
  using Fits = std::function<bool(const Part&)>;

  Machine(World world, Holdings holdings, Fits fits);
  Machine(const Machine&) = delete;
  Machine& operator=(const Machine&) = delete;

  // The first event: what the log says, as of this world's start or later. A committed
  // checkpoint with a `why` is given up for that reason.
  void recalled(std::optional<MemoryCheckpoint> last);
  void verified(const Part& part, const Result<Checksum>& checksum);
  void gathered(const std::vector<std::string_view>& parts);
  void surveyed(const std::vector<Peer>& peers);
  void answered(Address peer, const Result<Runs>& held);
  // Whether to take a copy from a node of that world.
  [[nodiscard]] bool wants(Version world, const Part& part) const;
  void received(const Part& part, Checksum checksum) { holdings_[part] = checksum; }
  void transferred(const Part& part, const Result<Checksum>& checksum);
  // The part is one of our ranks', and no other node is known to have it any more.
  void lost_copy(const Part& part);
  // Unless it fails, a Seal or a Skip follows.
  [[nodiscard]] Result<> seal(uint32_t rank, int64_t number);
  // The rank's files were not fit to be sealed. Unless it tries again within kPatience, it counts
  // as having skipped that number.
  void refused(uint32_t rank, int64_t number);
  void hear(Address from, const Message& message);
  void learn(const Message& verdict);
  void recorded();
  // Only time in which the node has run should be counted.
  void tick(Duration elapsed) { now_ += elapsed; }

  // Call it after any events.
  [[nodiscard]] std::vector<Effect> flush();

  [[nodiscard]] const World& world() const { return world_; }
  [[nodiscard]] const Holdings& holdings() const { return holdings_; }
  // The number of a checkpoint that this rank has sealed, and that is not yet settled.
  [[nodiscard]] std::optional<int64_t> unsettled(uint32_t rank) const;
  // The lowest such number, if every rank of ours has one. Otherwise a commit needs another seal.
  [[nodiscard]] std::optional<int64_t> unsettled() const;
  // Our ranks whose parts of the committed checkpoint are not being repaired, with their buddies.
  [[nodiscard]] std::map<uint32_t, std::optional<Address>> copied_ranks() const;
  // The nodes that this one settles checkpoints with: its parent and its children.
  [[nodiscard]] std::vector<Address> neighbours() const;
  [[nodiscard]] std::optional<Checksum> checksum_of(const Part& part) const;

 private:
  enum class Phase : uint8_t {
    kRecalling,
    kVerifying,
    kListing,  // in the first fence
    kFetching,
    kAgreeing,       // in the second
    kRecordingLoss,  // only the root
    kCopying,        // what was restored, to the buddy
    kRunning
  };
  // A part that is to be copied.
  struct Transfer {
    enum class State : uint8_t { kWaiting, kRunning, kOver };
    CheckpointId id;
    State state = State::kWaiting;
    std::string failure;
    uint32_t attempts = 0;
    Duration due{};
  };
  // A rank's call that came while its last checkpoint was unsettled.
  struct Call {
    int64_t number = 0;
    Duration skip_at{};
    bool skipped = false;
  };
  struct Rank {
    std::optional<int64_t> latest;   // that it has asked to seal
    std::optional<Transfer> open;    // until it is settled
    std::optional<Transfer> repair;  // of the committed checkpoint, outside the rounds
    std::optional<Call> call;
    std::optional<Call> refusal;          // of its last call
    std::optional<CheckpointId> skipped;  // the highest
  };

  static constexpr const char* kMisfit = "ranks of the world have changed their sets";

  [[nodiscard]] static std::string describe_lack(CheckpointId id, const std::string& why);
  void drop_if(const std::function<bool(const Part&)>& is_doomed);
  void give_inventory();
  void begin_fetching(const std::vector<std::string_view>& parts);
  void end_fetching();
  void agree(const std::vector<std::string_view>& parts);
  void restore(CheckpointId id);
  void end_copying();
  void give_up(const std::string& why);
  void start_ranks();
  void serve_call(uint32_t rank, Rank& state);
  void skip(const Part& part);
  void pass_over(const Part& part);
  [[nodiscard]] std::optional<Address> buddy_of(uint32_t rank) const;
  void start_transfers();
  void repaired(std::optional<Transfer>& repair, const Result<Checksum>& checksum);
  [[nodiscard]] std::string explain_wait() const;

  // These are in machine_rounds.cpp.
  [[nodiscard]] std::optional<Message> subtree_report() const;
  [[nodiscard]] std::optional<Message> subtree_roll_call() const;
  void report();
  void settle(const Message& verdict);
  void begin_roll_call();

  World world_;
  Holdings holdings_;
  Fits fits_;
  Phase phase_ = Phase::kRecalling;
  std::optional<MemoryCheckpoint> recalled_;
  size_t unverified_ = 0;
  Placement placement_;
  std::optional<Fetcher> fetcher_;  // while kFetching
  std::map<uint32_t, Rank> ranks_;
  std::optional<CheckpointId> committed_;
  std::optional<CheckpointId> told_of_lack_;  // the user knows that it lacks a second copy
  Duration now_{};

  CheckpointId passed_over_;  // the highest that a rank of ours will never seal
  uint64_t round_ = 0;
  bool is_roll_call_ = false;
  std::map<Address, Message> reports_;  // our children's, for this round
  std::optional<Message> report_;       // our own
  Duration resend_at_{};
  bool complained_ = false;         // that this round takes too long
  std::optional<Message> verdict_;  // of the round before

  std::vector<Effect> effects_;
};

// A line for the log and for standard error.
[[nodiscard]] std::string describe(const MemoryCheckpoint& checkpoint);

}  // namespace pset::keep
