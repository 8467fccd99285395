// What a launcher keeps for one world, over all of its attempts, whether it runs that world's ranks
// or only holds copies. It works on threads of its own, so no call here waits for a copy, and a
// rank's seal does not wait for the launcher.
#pragma once

#include <filesystem>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "directory/request.hpp"
#include "keep/disk_tier.hpp"
#include "keep/roles.hpp"
#include "keep/settings.hpp"
#include "keep/threads.hpp"
#include "keep/transfer.hpp"

namespace pset::keep {

// What has happened since the launcher last asked.
struct News {
  std::optional<std::string> give;  // to the world's next fence, before any of the ranks'
  std::vector<std::string> lines;   // for the user
  // By this world, with a greater number than any before. Otherwise a program that seals its first
  // step again and then always crashes would never end.
  std::optional<CheckpointId> committed;
  // The world goes on from that number on disk, and not as a trial. So greater ones count again.
  std::optional<int64_t> gone_back_to;
  std::string failure;  // why this node can't take part
};

// The roles of a node's ranks in one world.
struct Cast {
  std::map<uint32_t, Role> at_start;          // by rank
  std::function<Role(uint32_t rank)> latest;  // for any thread
  bool is_last_chance = false;                // one more crash would end the job
  uint64_t limit_bytes = 0;                   // the world's own, as in Settings
  uint32_t max_rejections = 0;                // as in FlushTerms
};

class Deposits;
class Handover;
class Runner;

class KeptWorld {
 public:
  using MakeDisk = std::function<std::unique_ptr<DiskTier>(Store&)>;
  // What is still needed of it.
  enum class Need : uint8_t { kWhole, kParts, kNothing };

  // `root` is a folder in memory, which goes with this object. `make_disk` may be empty.
  KeptWorld(Settings settings, std::filesystem::path root, uint32_t slots,
            std::shared_ptr<Streams> streams, const MakeDisk& make_disk);
  ~KeptWorld();

  // ---- For any thread ----

  [[nodiscard]] const std::string& name() const { return settings_.world; }
  [[nodiscard]] Store& store() { return store_; }
  // Takes a Put, a Message or a Deposit.
  void serve_peer(Link& link, const Request& request);
  // As Runner::owed_to_ranks(), or 0 if the world does not run here.
  [[nodiscard]] uint64_t owed_to_ranks(uint64_t footprint, bool counts_written) const;
  // Likewise, as Runner::owed_to_guests().
  [[nodiscard]] uint64_t owed_to_guests(uint64_t footprint) const;
  void take_disk_lines(std::vector<std::string>& lines);
  // Frees what is outdated of a world that does not run here. It asks the daemon.
  [[nodiscard]] Need sweep();

  // ---- For the launcher's thread ----

  // The last world's ranks must be gone from this node, or have met on the new one.
  [[nodiscard]] Result<> begin(const SetName& set, uint32_t size, Cast cast);
  // Stops the world's copies at once. Other launchers can still fetch what we hold.
  void end();
  // As end(), once the world's ranks have left this node, so that their folders can go too.
  void release();
  // Waits for the threads of all attempts.
  void close();
  void gathered(const std::vector<std::string_view>& parts);

  // Call take_news() when this is readable, and about ten times a second. Negative between worlds.
  [[nodiscard]] int descriptor() const;
  [[nodiscard]] News take_news(Time now);
  // Call it about ten times a second, whether or not the world runs here.
  void tidy(Time now);

  // Whether the world's ranks may start.
  [[nodiscard]] bool is_ready() const;
  // Once they may.
  [[nodiscard]] std::map<std::string, std::string> variables_for(uint32_t rank) const;

  // As Machine::unsettled(), until end().
  [[nodiscard]] std::optional<int64_t> unsettled() const;
  // Whether that rank's last seal is not yet settled, until end().
  [[nodiscard]] bool awaits_commit(uint32_t rank) const;
  // For a launcher whose ranks are gone for good: whether it must stay for the
  // commit of their last seal. Call it again and again.
  [[nodiscard]] bool is_settling();
  // As FlushState::rejected_before(), for the last attempt that has begun.
  [[nodiscard]] std::optional<int64_t> rejected() const;
  // Lines for the user on what goes with the job. Only rank 0's launcher has any.
  [[nodiscard]] std::vector<std::string> farewell();
  // The number of this node's last seal in that world, unless the seal is committed.
  [[nodiscard]] std::optional<int64_t> uncommitted(const SetName& world);
  // For a launcher that is leaving: as Handover::is_awaited().
  [[nodiscard]] bool holds_last_copy();
  // The same: as DiskTier::is_awaited().
  [[nodiscard]] bool owes_flush() { return disk_ && disk_->is_awaited(); }
  // Null without --flush.
  [[nodiscard]] DiskTier* disk() { return disk_.get(); }

 private:
  [[nodiscard]] std::shared_ptr<Runner> present() const;

  Settings settings_;
  const uint32_t slots_;
  Store store_;
  std::unique_ptr<DiskTier> disk_;
  std::unique_ptr<Deposits> deposits_;
  mutable std::mutex mutex_;      // for the next, and changes of the one after it
  std::filesystem::path litter_;  // the ranks' folders, after release()
  // The last is the present world's. The others wait for their threads to end.
  std::list<std::shared_ptr<Runner>> runners_;
  std::unique_ptr<Handover> handover_;
  Version version_;
  std::optional<int64_t> greatest_;
  Time served_;
  bool was_ready_ = false;
};

}  // namespace pset::keep
