// A launcher's checkpoints in memory, of all worlds. One server answers for them all.
//
// A world has a KeptWorld here only while it runs on this node, or has copies here, so the threads
// follow the node's own worlds and not the job's.
//
//   ROOT/           the store of a job that declares no worlds
//   ROOT/of.COUNT/  a declared world's store
#pragma once

#include "keep/kept_world.hpp"

namespace pset::keep {

class Server;

class Service {
 public:
  // `root` is a folder in memory, which goes with the service. `make_disk` is empty without
  // --flush.
  Service(Settings settings, std::filesystem::path root, uint32_t slots, bool has_many_worlds,
          KeptWorld::MakeDisk make_disk = {});
  ~Service();
  // Begins to listen, and tells the log where. Call it first.
  [[nodiscard]] Result<> open();
  [[nodiscard]] Address address() const { return settings_.identity.address; }

  // It lasts for at least as long as the caller holds it.
  [[nodiscard]] std::shared_ptr<KeptWorld> open_world(const std::string& name);
  // Call it about ten times a second. Returns lines for the user, about checkpoints on disk.
  [[nodiscard]] std::vector<std::string> serve(Time now);

  // It asks the daemon, and is false if that does not answer.
  [[nodiscard]] bool has_job_ended() const;
  // The launcher will leave, so its copies are in danger: see DiskTier::note_danger().
  void note_danger();
  // From now on, nobody should count on our copies.
  void note_leaving();
  // For a launcher that is leaving. They are true if those of KeptWorld are for any world.
  [[nodiscard]] bool holds_last_copy();
  [[nodiscard]] bool owes_flush();
  // The launcher leaves without waiting for owes_flush(). serve() then says what that costs.
  void give_up_flushes(std::string_view why);

 private:
  using Worlds = std::vector<std::shared_ptr<KeptWorld>>;

  [[nodiscard]] std::shared_ptr<KeptWorld> find(const std::string& name) const;
  [[nodiscard]] Worlds all() const;
  // Asks every world, since a question also sets its work going.
  [[nodiscard]] bool ask_all(bool (KeptWorld::*question)());
  void serve_peer(Link& link, const Envelope& envelope);
  // As in Settings.
  [[nodiscard]] bool spares_ranks(uint64_t footprint, uint64_t bytes_left) const;
  [[nodiscard]] bool spares_guests(uint64_t footprint, uint64_t bytes_left) const;

  // These run on a thread of their own.
  void sweep();
  void retire(std::shared_ptr<KeptWorld> world, KeptWorld::Need need);
  void adopt_owed_flushes();

  Settings settings_;
  const std::filesystem::path root_;
  const uint32_t slots_;
  const bool has_many_worlds_;
  const KeptWorld::MakeDisk make_disk_;
  const std::shared_ptr<Streams> streams_;
  mutable std::mutex mutex_;                                  // for the next four
  std::map<std::string, std::shared_ptr<KeptWorld>> worlds_;  // by Settings::world
  uint64_t stores_made_ = 0;
  bool is_in_danger_ = false;
  std::vector<std::string> last_lines_;  // of worlds that have been retired
  std::unique_ptr<Server> server_;
  Threads threads_;
};

}  // namespace pset::keep
