// A launcher's checkpoints in memory. It works on threads of its own, so no call here waits for a
// copy, and a rank's seal does not wait for the launcher.
#pragma once

#include <filesystem>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "directory/request.hpp"
#include "keep/roles.hpp"
#include "wire/handshake.hpp"

namespace pset::keep {

struct Settings {
  uint64_t limit_bytes = 0;   // for one rank's part of a checkpoint
  std::filesystem::path dir;  // the daemon's
  Identity identity;          // the daemon's too
  std::string rack;
};

// What has happened since the launcher last asked.
struct News {
  std::optional<std::string> give;  // to the world's next fence, before any of the ranks'
  std::vector<std::string> lines;   // for the user
  // By this world, with a greater number than any before. Otherwise a program that seals its first
  // step again and then always crashes would never end.
  std::optional<CheckpointId> committed;
  std::string failure;  // why this node can't take part
};

class Runner;

class Service {
 public:
  // `root` is a folder in memory, which the caller removes once the service is gone.
  Service(Settings settings, std::filesystem::path root);
  ~Service();

  // The last world's ranks must be gone from this node, or have met on the new one. `ranks` are the
  // node's in that, rising, and `roles` theirs.
  [[nodiscard]] Result<> begin(const SetName& set, uint32_t size, std::vector<uint32_t> ranks,
                               Roles roles);
  // Stops the world's copies at once.
  void end();
  void gathered(const std::vector<std::string_view>& parts);

  // Call take_news() when this is readable, and about ten times a second. Negative between worlds.
  [[nodiscard]] int descriptor() const;
  [[nodiscard]] News take_news(Time now);

  // Whether the world's ranks may start.
  [[nodiscard]] bool is_ready() const;
  // Once they may.
  [[nodiscard]] std::map<std::string, std::string> variables_for(uint32_t rank) const;

 private:
  Settings settings_;
  std::filesystem::path root_;
  // The last is the present world's. The others wait for their threads to end.
  std::list<std::unique_ptr<Runner>> runners_;
  Version version_;
  std::optional<int64_t> greatest_;
  Time served_;
};

}  // namespace pset::keep
