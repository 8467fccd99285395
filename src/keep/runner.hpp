// Runs one world's Machine with real files and connections. Whatever may block has a thread of its
// own, and takes the lock only to give the machine an event.
//
//   ROOT/part.VERSION.NUMBER.RANK/   a part that the machine holds; it is read only once whole
//   ROOT/world.VERSION/RANK/         $PSET_KEEP, with `next`, and `last` as a link to a part
//   ROOT/draft.VERSION.COUNT/        a part that is coming or going
#pragma once

#include <atomic>
#include <future>
#include <mutex>

#include "keep/folder.hpp"
#include "keep/service.hpp"
#include "keep/transfer.hpp"

namespace pset::keep {

class Runner {
 public:
  // It takes over the holdings of `before`, which must have been stopped, if there is one.
  [[nodiscard]] static Result<std::unique_ptr<Runner>> open(const Settings& settings,
                                                            const std::filesystem::path& root,
                                                            World world, const Runner* before);
  Runner(const Runner&) = delete;
  Runner& operator=(const Runner&) = delete;
  ~Runner();

  // From now on it changes no whole part, and its threads end soon.
  void stop();
  // Clears up after the threads that have ended. True if none is left.
  [[nodiscard]] bool reap();

  // As those of Service.
  void gathered(const std::vector<std::string_view>& parts);
  [[nodiscard]] int descriptor() const { return bell_.get(); }
  [[nodiscard]] News take_news(Duration elapsed);
  [[nodiscard]] bool is_ready() const { return ready_; }
  [[nodiscard]] std::map<std::string, std::string> variables_for(uint32_t rank) const;

 private:
  // A rank that waits in pset_keep().
  struct Caller {
    Descriptor socket;
    Listing listing;
  };

  Runner(Settings settings, std::filesystem::path root, Listener listener, Machine machine);

  // Runs `events` under the lock and carries out their effects, unless the runner has stopped.
  void step(const std::function<void()>& events);

  // These need the lock.
  template <class Work>
  void spawn(Work work);
  void carry_out(const Effect& effect);
  void discard(const std::filesystem::path& folder);
  void start_ranks(std::optional<CheckpointId> last);
  void take_files(uint32_t rank, const std::filesystem::path& to);
  // The end of take_files() into that folder. Not valid unless it is still under way.
  [[nodiscard]] std::shared_future<void> move_into(const std::filesystem::path& folder) const;
  [[nodiscard]] Result<> install(const std::filesystem::path& draft, const Put& put,
                                 Checksum checksum);

  // These run on threads.
  void recall();
  void record(const MemoryCheckpoint& checkpoint);
  void accept_calls();
  void serve_rank(Descriptor socket);
  void serve_peer(Link& link);
  [[nodiscard]] Result<Link> call(Address peer, const Request& request) const;
  [[nodiscard]] Result<Checksum> copy(const Copy& copy, std::optional<Checksum> known) const;
  [[nodiscard]] Result<Checksum> receive(Link& link, const Put& put);
  [[nodiscard]] bool pause() const;

  [[nodiscard]] std::filesystem::path path_of(const Part& part) const;
  [[nodiscard]] std::filesystem::path home_of(uint32_t rank) const;
  [[nodiscard]] std::filesystem::path new_draft();

  Settings settings_;  // with the listener's address
  const std::filesystem::path root_;
  const Version version_;
  const std::filesystem::path homes_;
  Descriptor peers_;  // these two listen
  Descriptor ranks_;
  Descriptor stop_;
  Descriptor bell_;
  std::atomic<uint64_t> drafts_ = 0;
  std::atomic<size_t> calling_peers_ = 0;
  std::optional<CheckpointId> restored_;  // it is set before ready_
  std::atomic<bool> ready_ = false;

  std::mutex mutex_;  // for the rest
  bool stopped_ = false;
  Machine machine_;
  std::map<uint32_t, Caller> callers_;
  std::map<std::filesystem::path, std::shared_future<void>> moves_;  // until it is discarded
  News news_;
  std::list<std::future<void>> threads_;  // last, since destroying it waits for them
};

}  // namespace pset::keep
