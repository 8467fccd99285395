// A launcher's checkpoints in memory. It works on threads of its own, so no call here waits for a
// copy, and a rank's seal does not wait for the launcher.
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

namespace pset::keep {

// What has happened since the launcher last asked.
struct News {
  std::optional<std::string> give;  // to the world's next fence, before any of the ranks'
  std::vector<std::string> lines;   // for the user
  // By this world, with a greater number than any before. Otherwise a program that seals its first
  // step again and then always crashes would never end.
  std::optional<CheckpointId> committed;
  std::string failure;  // why this node can't take part
};

// The roles of a node's ranks in one world.
struct Cast {
  std::map<uint32_t, Role> at_start;          // by rank
  std::function<Role(uint32_t rank)> latest;  // for any thread
  bool is_last_chance = false;                // one more crash would end the job
};

class Deposits;
class Handover;
class Runner;
class Server;

class Service {
 public:
  // `root` is a folder in memory, which goes with the service.
  Service(Settings settings, std::filesystem::path root, uint32_t slots);
  ~Service();
  // Makes the checkpoints' tier on disk, before any world. It gets the store as its last argument.
  template <class Tier, class... Arguments>
  Tier& add_disk(Arguments... arguments) {
    auto tier = std::make_unique<Tier>(std::move(arguments)..., *store_);
    Tier& made = *tier;
    settings_.disk = &made;
    disk_ = std::move(tier);
    return made;
  }
  // Begins to listen, and tells the log where. Call it first.
  [[nodiscard]] Result<> open();

  // The last world's ranks must be gone from this node, or have met on the new one.
  [[nodiscard]] Result<> begin(const SetName& set, uint32_t size, Cast cast);
  // Stops the world's copies at once. Other launchers can still fetch what we hold.
  void end();
  void gathered(const std::vector<std::string_view>& parts);

  // Call take_news() when this is readable, and about ten times a second. Negative between worlds.
  [[nodiscard]] int descriptor() const;
  [[nodiscard]] News take_news(Time now);

  // Whether the world's ranks may start.
  [[nodiscard]] bool is_ready() const;
  // Once they may.
  [[nodiscard]] std::map<std::string, std::string> variables_for(uint32_t rank) const;

  // As Machine::unsettled(), until end().
  [[nodiscard]] std::optional<int64_t> unsettled() const;
  // Whether that rank's last seal is not yet settled, until end().
  [[nodiscard]] bool awaits_commit(uint32_t rank) const;
  // It asks the daemon, and is false if that does not answer.
  [[nodiscard]] bool has_job_ended() const;
  // For a launcher whose job has ended, and whose ranks are gone: whether it must stay for the
  // commit of their last seal. Call it again and again.
  [[nodiscard]] bool is_settling();
  // Lines for the user on what goes with the job. Only rank 0's launcher has any.
  [[nodiscard]] std::vector<std::string> farewell();
  // The number of this node's last seal in that world, unless the seal is committed.
  [[nodiscard]] std::optional<int64_t> uncommitted(const SetName& world);
  // For a launcher that is leaving: as Handover::is_awaited().
  [[nodiscard]] bool holds_last_copy();

 private:
  [[nodiscard]] std::shared_ptr<Runner> present() const;

  Settings settings_;
  const uint32_t slots_;
  std::unique_ptr<Store> store_;
  std::unique_ptr<DiskTier> disk_;
  std::unique_ptr<Deposits> deposits_;
  mutable std::mutex mutex_;  // for changes of the next, which the server reads
  // The last is the present world's. The others wait for their threads to end.
  std::list<std::shared_ptr<Runner>> runners_;
  std::unique_ptr<Server> server_;
  std::unique_ptr<Handover> handover_;
  Version version_;
  std::optional<int64_t> greatest_;
  Time served_;
  bool was_ready_ = false;
  Threads threads_;
};

}  // namespace pset::keep
