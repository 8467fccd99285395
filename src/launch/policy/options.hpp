// What one launcher is to do. Each declared world has a copy of its own: see node/world_plan.hpp.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "agreement/entry.hpp"
#include "base/ids.hpp"
#include "directory/world_terms.hpp"
#include "flush/settings.hpp"
#include "keep/settings.hpp"
#include "launch/affinity/binding.hpp"
#include "launch/policy/group_lifecycle.hpp"
#include "local/rank_board.hpp"
#include "os/spawn.hpp"
#include "proctrack/linger.hpp"

namespace pset::launch {

constexpr uint32_t kMaxSlots = 1024;

struct Program {
  std::string set;  // empty for the ranks that no earlier program has taken
  std::vector<std::string> arguments;
  std::string file;  // the first word of the user's command, or the program that it wraps
};

// How hangs and bad nodes are found.
struct Watch {
  Duration progress_limit{};  // 0 for none
  std::string progress_file;
  bool progress_output = false;
  std::string on_hang;  // a shell command, like the next two
  std::string health_check;
  std::string fence_command;
  Duration command_limit = std::chrono::seconds(60);
  Duration slow_window = std::chrono::seconds(90);  // over which a node is judged; 0 for never
};

// Paths in which "{world}" and "{node}" stand for those names. Each is empty unless it is given.
struct WorldPaths {
  std::string chdir;
  std::string output;
  std::string input;
};

struct Plan {
  std::filesystem::path dir;  // the daemon's
  std::string set;            // whose versions are the worlds; empty for a node of many worlds
  JobId job;
  int64_t ends_at = 0;  // as in the job's Settings
  std::vector<std::string> layout_sets;
  uint32_t layout_ranks = 0;
  uint32_t root_rank = 0;  // in the layout, of the first world's rank 0
  uint32_t slots = 1;
  uint32_t first_rank = 0;  // in the layout, of slot 0
  std::vector<Program> programs;
  bool in_place = false;              // the one program is linked to the MPI library
  bool long_pmi_lines = false;        // all programs can read them
  std::filesystem::path pmix_helper;  // empty to serve no PMIx
  std::filesystem::path preload;      // a library for every rank, or empty
  std::filesystem::path libpmi;       // for ranks that load one, or empty
  Variables exported;                 // by the user, and no longer in our own environment
  // The memory that is shared with the ranks. ProgressSigns owns it.
  ProgressMarks* marks = nullptr;
  RankBoard* board = nullptr;
  Binder binder;
  // For a pretend node, on a loopback address: how many cores all nodes have together.
  std::optional<uint32_t> shared_cores;
  // The same for all launchers that share their input and output. Empty if this one has its own.
  std::filesystem::path shared_file;
  std::optional<keep::Settings> keep;    // for checkpoints in memory
  std::optional<flush::Settings> flush;  // and on disk
  bool label = false;
  Policy policy;
  Watch watch;
  Duration frozen_limit = std::chrono::seconds(5);
  // For a static MPI to call us; 0 for no limit.
  Duration init_limit = std::chrono::minutes(5);
  Duration linger = kDefaultLinger;
  bool is_wrapped = false;    // the user has said that an MPI program will come
  bool warn_wrapper = false;  // and not the program
  bool trust_wrapper = false;
  // For a daemon that has gone to come back.
  Duration patience = std::chrono::seconds(60);
  // Those of the first processes to attach to the job. It may take a while.
  std::function<std::vector<std::string>()> contacts_in_order;
  // Of a node, if that can be found out.
  std::function<std::optional<Host>(NodeId)> host_of;
  // The layout declares worlds, so others may run on this node beside that of `set`.
  bool many_worlds = false;
  std::optional<uint32_t> copy;          // as in that world's terms
  std::optional<std::string> parameter;  // as `pset start` has given it to that world
  WorldPaths files;
  std::string node_name;
  std::string program_name;  // as in that world's terms
  // For each of the layout's worlds, the sets that have a --program and some of its ranks.
  std::map<std::string, std::set<std::string>> parts_of_worlds;
  // The layout's sets that have ranks both within some world and outside it.
  std::set<std::string> spanning_sets;

  // Those of `programs` that the declared world runs.
  [[nodiscard]] std::vector<Program> programs_for(const WorldTerms& terms) const;

  // Which of so many equal shares of the node's CPUs and GPUs the world's rank at `position` gets.
  // A lone world's ranks spread over the whole node. Among many, each rank has its slot's share.
  [[nodiscard]] std::pair<size_t, size_t> share_for(const World& world, size_t position) const {
    if (many_worlds) return {world.local[position].slot, slots};
    return {position, world.local.size()};
  }

  // Whether the user must have given the job's input to this launcher, if to any.
  [[nodiscard]] bool has_the_jobs_input() const {
    return !shared_file.empty() || (root_rank >= first_rank && root_rank - first_rank < slots);
  }
};

}  // namespace pset::launch
