// One world's parts in a launcher's memory. They outlive its attempts. Any thread may call any
// method.
//
//   ROOT/part.VERSION.NUMBER.RANK/   a part; it is read only once whole
//   ROOT/draft.COUNT/                a part that is coming or going
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <set>

#include "keep/effects.hpp"
#include "keep/roles.hpp"
#include "keep/streams.hpp"

namespace pset::keep {

class Store {
 public:
  struct Entry {
    std::optional<Checksum> checksum;  // none until it has been read once, or if it is damaged
    std::vector<Role> roles;           // for any of which its rank may have written it
    std::set<Address> peers;           // launchers that may have it too
    uint64_t footprint = 0;            // as in Listing
    bool was_ours = false;  // a rank of this node has had the files, and may have written into them
  };

  // `world` is as in Settings. All stores of a node share their `streams`.
  explicit Store(std::filesystem::path root, std::string world = "",
                 std::shared_ptr<Streams> streams = std::make_shared<Streams>(1))
      : root_(std::move(root)), world_(std::move(world)), streams_(std::move(streams)) {}

  [[nodiscard]] const std::filesystem::path& root() const { return root_; }
  [[nodiscard]] const std::string& world() const { return world_; }
  [[nodiscard]] std::filesystem::path path_of(const Part& part) const;
  [[nodiscard]] std::filesystem::path new_draft();
  [[nodiscard]] Streams& streams() { return *streams_; }

  // Takes a part's checksum away if files of it have been removed or cut short.
  void look_for_files(const Part& part);

  // None of these touches a file.
  void add(const Part& part, Entry entry);
  void forget(const Part& part);
  // These three do nothing to a part that has been forgotten.
  void set_checksum(const Part& part, std::optional<Checksum> checksum);
  void note_peer(const Part& part, Address peer);
  void note_lent(const Part& part);
  // An earlier one than committed() changes nothing.
  void note_committed(CheckpointId id);
  // That world has restored its checkpoint, or does without.
  void note_started(Version world) { started_ = world; }
  // The attempt's ranks are gone from this node, which has no more seals to settle.
  void set_leaving(bool is_leaving) { is_leaving_ = is_leaving; }

  // An empty entry if there is no such part.
  [[nodiscard]] Entry find(const Part& part) const;
  [[nodiscard]] Holdings holdings() const;
  // Those whose part of that checkpoint has a checksum.
  [[nodiscard]] Runs ranks_of(CheckpointId id) const;
  // The last that this launcher has heard of.
  [[nodiscard]] CheckpointId committed() const;
  [[nodiscard]] Version started() const { return started_; }
  [[nodiscard]] bool is_leaving() const { return is_leaving_; }

 private:
  const std::filesystem::path root_;
  const std::string world_;
  const std::shared_ptr<Streams> streams_;
  std::atomic<uint64_t> drafts_ = 0;
  std::atomic<Version> started_;
  std::atomic<bool> is_leaving_ = false;
  mutable std::mutex mutex_;
  std::map<Part, Entry> entries_;
  CheckpointId committed_;
};

}  // namespace pset::keep
