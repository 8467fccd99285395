// Runs one world's Machine with real files and connections. Whatever may block has a thread of its
// own, and takes the lock only to give the machine an event.
//
//   ROOT/world.VERSION/RANK/   $PSET_KEEP, with `next`, and in `last` links to a part's files
#pragma once

#include <atomic>
#include <condition_variable>
#include <future>
#include <mutex>

#include "keep/folder.hpp"
#include "keep/kept_world.hpp"
#include "keep/log_calls.hpp"
#include "keep/machine.hpp"
#include "keep/spare_buddy.hpp"
#include "keep/store.hpp"
#include "keep/transfer.hpp"
#include "local/admin.hpp"
#include "local/seal.hpp"

namespace pset::keep {

class Runner {
 public:
  Runner(Settings settings, Store& store, World world, Cast cast);
  Runner(const Runner&) = delete;
  Runner& operator=(const Runner&) = delete;
  ~Runner();

  // It clears away the ranks' folders of `before`, which must have been stopped, if there is one.
  [[nodiscard]] Result<> start(const Runner* before);
  // From now on it changes no whole part, and its threads end soon.
  void stop();
  // Clears up after the threads that have ended. True if none is left.
  [[nodiscard]] bool reap();
  void join();
  // Takes a Put or a Message.
  void serve_peer(Link& link, const Request& request);
  // The memory that this world's ranks here will yet take. `footprint` is a guess for ranks that
  // have sealed nothing. With `counts_written` it looks at what they have written, which is slower.
  [[nodiscard]] uint64_t owed_to_ranks(uint64_t footprint, bool counts_written) const;
  // The same for the second copies of as many other ranks.
  [[nodiscard]] uint64_t owed_to_guests(uint64_t footprint) const;
  [[nodiscard]] const std::filesystem::path& homes() const { return homes_; }

  // As those of KeptWorld.
  void gathered(const std::vector<std::string_view>& parts);
  [[nodiscard]] int descriptor() const { return bell_.get(); }
  [[nodiscard]] News take_news(Duration elapsed);
  [[nodiscard]] bool is_ready() const { return ready_; }
  [[nodiscard]] std::map<std::string, std::string> variables_for(uint32_t rank) const;
  [[nodiscard]] std::optional<int64_t> rejected() const { return rejected_; }
  [[nodiscard]] std::optional<int64_t> unsettled();
  [[nodiscard]] bool awaits_commit(uint32_t rank);
  [[nodiscard]] bool is_settling();
  [[nodiscard]] std::vector<std::string> farewell();
  [[nodiscard]] std::optional<int64_t> uncommitted(const SetName& world);

 private:
  // A rank that waits in pset_keep().
  struct Caller {
    Descriptor socket;
    Listing listing;
    Role role;
    Index sealed_at;  // as in MemoryCheckpoint
  };

  // Where the second copies of some ranks' parts should be.
  struct Holder {
    std::optional<Address> address;  // none if they have no second copy
    bool is_spare = false;
    bool has_buddies = false;  // the world has other nodes
    auto operator<=>(const Holder&) const = default;
  };
  // How closely second copies are looked at. Each includes those before it.
  enum class Check : uint8_t { kHolder, kFiles, kBytes };

  // Runs `events` under the lock and carries out their effects, unless the runner has stopped.
  void step(const std::function<void()>& events);

  // These need the lock.
  [[nodiscard]] News& news();
  void on(const Give& give) { news().give = give.bytes; }
  void on(const Verify& verify);
  void on(const Fetch& fetch);
  void on(const Survey& survey);
  void on(const Ask& question);
  void on(const GiveWay& give_way);
  void on(const Copy& copy);
  void on(const Record& record);
  void on(const Send& send);
  void on(const Drop& drop);
  void on(const StartRanks& start);
  void on(const Seal& seal);
  void on(const Skip& skip);
  void on(const Committed& committed);
  void on(const Say& say) { news().lines.push_back(say.text); }
  void discard(const std::filesystem::path& folder);
  // Once the files are moved, the rank's call returns `outcome`.
  void take_files(uint32_t rank, const std::filesystem::path& to, const Result<>& outcome);
  // The end of take_files() into that folder. Not valid unless it is still under way.
  [[nodiscard]] std::shared_future<void> move_into(const std::filesystem::path& folder) const;
  [[nodiscard]] Result<> install(const std::filesystem::path& draft, const Put& put, Taken files,
                                 Address from);

  // These run on threads.
  void recall();
  void record(const MemoryCheckpoint& checkpoint);
  void accept_ranks();
  void serve_rank(Descriptor socket);
  [[nodiscard]] Result<> make_homes(std::optional<CheckpointId> last) const;
  void watch_homes() const;
  void watch_neighbour(Address peer);
  void hold_leaver(const seal::Request& request);
  [[nodiscard]] Result<Link> call(Address peer, const Request& request) const;
  [[nodiscard]] Result<Checksum> get(const Fetch& fetch);
  [[nodiscard]] Result<Checksum> put(const Copy& copy, std::optional<Checksum> known);
  // `spares` has their failure, and succeeds if there was none to ask.
  [[nodiscard]] Result<Checksum> do_without_spare(const Copy& copy, const Result<>& spares);
  [[nodiscard]] Result<Checksum> receive(Link& link, const Put& put);

  // These are in runner_watch.cpp, and run on a thread.
  void watch_copies();
  [[nodiscard]] std::vector<uint32_t> find_lost_copies(const Holder& holder, CheckpointId id,
                                                       const std::vector<uint32_t>& ranks,
                                                       Check check);

  // These are in runner_disk.cpp. The first needs the lock, and the others run on threads.
  void note_commit(CheckpointId id);
  [[nodiscard]] std::optional<MemoryCheckpoint> distrusted(std::optional<MemoryCheckpoint> last,
                                                           const FlushState& disk) const;
  [[nodiscard]] Result<> restore_from_disk();
  void serve_question(const Descriptor& socket, const seal::Request& request);
  [[nodiscard]] Result<CheckpointId> await_commit(const seal::Request& request,
                                                  const DiskTier::Patience& patience);
  [[nodiscard]] Result<int64_t> await_memory(const seal::Request& request,
                                             const DiskTier::Patience& patience);
  [[nodiscard]] Result<int64_t> await_disk(const seal::Request& request,
                                           const DiskTier::Patience& patience);
  [[nodiscard]] Result<> reject(const seal::Request& request) const;

  [[nodiscard]] std::optional<int64_t> kept_number() const {
    return restored_ ? restored_->number : from_disk_;
  }
  [[nodiscard]] bool fits_its_rank(const Part& part) const;
  [[nodiscard]] std::filesystem::path home_of(uint32_t rank) const;

  const Settings settings_;
  Store& store_;
  const Cast cast_;
  const SetName set_;
  const std::filesystem::path homes_;
  SpareBuddy spare_buddy_{settings_, store_, set_.version};
  Descriptor ranks_;  // it listens
  Descriptor bell_;
  std::optional<CheckpointId> restored_;  // it is set before ready_
  std::optional<int64_t> from_disk_;      // so is this number, of what was restored from there
  std::optional<int64_t> rejected_;       // and this one, as FlushState::rejected_before()
  std::atomic<bool> ready_ = false;
  // The last entry that the daemon has shown. A seal that is dated too early only favours the disk.
  std::atomic<Index> glanced_;

  std::mutex mutex_;  // for the rest
  bool stopped_ = false;
  Machine machine_;
  std::map<uint32_t, Caller> callers_;
  std::map<std::filesystem::path, std::shared_future<void>> moves_;  // until it is discarded
  std::map<CheckpointId, Index> sealed_at_;  // by rank 0, until it is recorded
  std::optional<CheckpointId> last_commit_;  // or what was restored from memory
  std::optional<CheckpointId> last_seal_;    // by any rank of this node, even if it was skipped
  std::condition_variable committed_;
  bool told_of_roles_ = false;
  std::optional<CheckpointId> with_one_copy_;  // the last whose second copy is the disk's
  bool watches_neighbours_ = false;
  std::atomic<bool> has_neighbour_left_ = false;
  News news_;
  Threads threads_;
  Threads ranks_threads_;  // they outlast stop(), since a rank's rejection may come after it
};

}  // namespace pset::keep
