// Other nodes' addresses, for ranks that are linked to the MPI library. The nodes of each version
// of the launchers' set exchange theirs in one fence, so no request waits for a silent node longer
// than the set has it.
#pragma once

#include <functional>
#include <unordered_map>

#include "base/api_handles.hpp"
#include "fence/client.hpp"
#include "launch/pmix/in_place_deaths.hpp"
#include "launch/policy/world.hpp"
#include "os/poll_set.hpp"

namespace pset::launch {

class AddressBook {
 public:
  // Gets nothing for a rank that is not in the set.
  using Reply = std::function<void(std::optional<std::string>)>;

  // Throws if it can't attach to the daemon.
  explicit AddressBook(World block);

  void add_own(uint32_t rank, std::string address);
  [[nodiscard]] bool has_own_addresses() const {
    return own_.entries.size() == block_.local.size();
  }
  // serve() replies.
  void ask(uint32_t rank, Reply reply) { questions_.push_back({rank, std::move(reply)}); }

  void watch(Poller& poller);
  // Returns the ranks that MPI must now be told are dead.
  [[nodiscard]] std::vector<uint32_t> serve();

 private:
  struct Entry {
    uint32_t rank = 0;
    std::string address;
    PSET_FIELDS(rank, address)
  };
  // One node's part of a fence.
  struct Page {
    std::vector<Entry> entries;
    PSET_FIELDS(entries)
  };
  struct Question {
    uint32_t rank = 0;
    Reply reply;
    // The asker may hold a newer version than we do, until a 'latest' that followed its question.
    enum class Check : uint8_t { kDue, kAsked, kDone } check = Check::kDue;
  };

  void follow_versions();
  void take_version(const pset_view& view);
  [[nodiscard]] bool has_own_member(const pset_set& set) const;
  void exchange();
  void reply();

  World block_;
  ProcessHandle observer_;
  RequestHandle watch_;
  RequestHandle latest_;
  bool over_ = false;  // no call can succeed any more
  bool has_had_member_ = false;
  std::optional<Deaths> deaths_;
  Page own_;
  uint64_t version_ = 0;
  std::optional<fence::World> due_;  // that version's fence, until it has a result
  std::optional<fence::Client> fence_;
  std::unordered_map<uint32_t, std::string> addresses_;  // from the last result
  std::vector<Question> questions_;
};

}  // namespace pset::launch
